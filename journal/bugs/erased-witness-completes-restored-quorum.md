# An erased witness ended the wait that an absent one causes

- **Found by** a model, testing independently.
- **Symptom.** The coordinator and two of three nodes started from copies, and the third with an empty disk. An exact count was 100 instead of 200.
- **Cause.** An empty node confirmed nothing, but counted as having reported.
- **Fix.** Without a verified quorum, an empty witness is awaited like an absent one.
- **Tests.** `WitnessTest`, `erased_witness_completes_restored_quorum.py`. A case of `DivergedLogTest` had expected that decommissioning one of two erased witnesses confirms the log. It now asserts that it does not, and decommissions both.
  Two seeds of `ReplicationSimulationTest` reach this state. It now accepts the log if every coordinator awaits the one erased witness alone, and in no other case.
- **Cost.** A power loss that destroys a node's disk needs `ACCEPT METADATA`, or the decommission of that node.
