# A decommissioned witness was awaited after a power loss

- **Found by** a model, testing independently.
- **Symptom.** Everything lost power just after a dead node's decommission. Exact queries waited for that node.
- **Cause.** The leader replaces the witnesses a few seconds after the statement returns.
- **Fix.** A decommissioned node is not awaited. It still counts among the witnesses of which a majority must confirm the log.
- **Test.** `WitnessTest.decommissionedWitnessIsNotAwaited`
- **Cost.** None.
