# A restored cluster did not wait for the coordinator with the later change

- **Found by** a model, testing independently.
- **Symptom.** Two of three coordinators and both nodes started from copies while the third coordinator was paused. An exact count was 100 instead of 200.
- **Cause.** After a restart of most processes, a coordinator waited for [every node](restored-nodes-confirm-stale-log.md), but only for a majority of the coordinators.
- **Fix.** It also waits until every member of the Raft group has reported a log that its own state includes, or an operator runs `ACCEPT METADATA`.
  That statement fails while a running coordinator has a later log, and its notice names the absent ones.
- **When it does not wait.** If more than half of the witnesses can rule out a restore of their disks: their processes were verified at some time, or started empty.
  The existing verification expires after a minute. Using it would have required an operator after each longer loss of the quorum that one coordinator does not survive.
- **Tests.** `WitnessTest`, `DivergedLogTest.restartedNodesDoNotOutvoteACoordinatorWithALaterLog`, `restored_cluster_ignores_absent_coordinator.py`.
- **Cost.** After most coordinators and half of the nodes have restarted, one absent coordinator stops exact answers and writes. It must start, if need be with an empty directory, or an operator must act.
  An unconfirmed coordinator asks the others for their positions ten times a second. A changed field of protocol 5.
- **Limit.** A coordinator with an empty or another cluster's directory counts as having reported, since no disk then has the change.
  An entry whose commit the absent coordinator had not learned looks like an uncommitted one, and is truncated.
