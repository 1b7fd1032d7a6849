# Restarted nodes confirmed a restored log while the informed ones were down

- **Found by** models, testing independently. It had been listed as a limit, and `given_up_nodes_confirm_restored_log.py` had lost its trigger.
- **Symptom.** Three coordinators and two of three nodes started from copies while the third node was paused, and an exact count was 100 instead of 200.
  Nodes that had been down during `ACCEPT METADATA` confirmed an earlier copy likewise, without any restored node.
- **Cause.** Any read quorum confirmed a log. Its intersection with a write quorum proves nothing if the common node was restored, or if an operator had bypassed the write quorum.
  These disks [equal those of an ordinary restart](../witnesses.md#what-no-system-can-notice), so only refusing such a restart can help.
- **Fix.** A read quorum suffices only if its processes are *verified*. Otherwise every witness must report, or an operator runs `ACCEPT METADATA`. The errors name the absent nodes.
- **Tests.** `WitnessTest`, `RestoredLogSimulationTest`, and the scripts `restored_nodes_confirm_stale_log.py`, `absent_nodes_confirm_log_before_accept.py` and `given_up_nodes_confirm_restored_log.py`, which has its trigger again.

## Verified processes

After a process has reported, a coordinator reads the latest state from a majority that trusts its log, and sends it that version. The process is verified once it has acted on the version.
That version includes each change that was acknowledged before the process started, whatever its disk had. The process has every later change that it stored in memory.
So the assumption of the [safety argument](../witnesses.md#safety-argument), that no disk is rolled back, holds for it.

- Following any coordinator would not do. A restored node would follow the unconfirmed log, and confirm it at that coordinator's next start.
- Following one trusted coordinator would not do. It may lag, and a restored one can make it the leader.
- A process that was paused during `ACCEPT METADATA` has kept running, but missed a change of the witnesses. It notices a gap of 4 s between two ticks, which are 2 s apart, and is then no longer verified. The statement waits 5 s for an absent witness.

## Cost

- After most coordinators and half of the nodes have restarted, one absent witness stops exact answers and writes until it returns or an operator acts. A large cluster will usually need `ACCEPT METADATA` after a power loss.
- After such a restart, a coordinator gives no exact answer in its first 2.5 s, so that running nodes which its log lacks can register.
- One request for each start of a node, and one more poll for each start of a coordinator.

## What no fix can cover

The argument has two premises. The cluster recovers from a power loss without an operator, and no state survives outside the restored disks.

| Case | The history that leaves the same processes, disks and messages |
|---|---|
| Every node that stored the change is restored, and all report | A power loss before the change |
| Every node that stored the change is down, and the copy does not list it, or lists it as decommissioned or rebuilt elsewhere | A power loss before that node joined or returned |

To refuse these, every restart of a whole cluster would need an operator.

An earlier version of this table claimed too much. [Cut-off nodes](cut-off-nodes-confirm-log-before-accept.md), [erased witnesses](erased-witness-completes-restored-quorum.md), [other members](restored-log-ignores-listed-node.md) and [absent coordinators](restored-cluster-ignores-absent-coordinator.md) could be covered.
