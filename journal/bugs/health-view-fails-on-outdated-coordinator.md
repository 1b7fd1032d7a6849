# The health views failed on a cut-off coordinator once the majority had committed

- **Found by** a model, which reviewed the fix for `health_view_fails_without_quorum`.
- **Symptom.** One of three coordinators was cut off from the others, which committed an `INSERT`. With the default deadline, its `cohash.cluster` and `cohash.nodes` got `53000`.
- **Cause.** A poll compares each node's version with the log. For a later version that reads the quorum, with a timeout of 2 s that the poll's own timeout does not cover. The failed comparison also discarded the node's report.
- **Fix.** A `HealthPoll` has the reports both before and after that comparison. `checkHealth` uses the former if no quorum has confirmed its state. Repair, backups and commits use only compared reports, as before.
- **Rejected.** A timeout for the comparison. The views would then show the running nodes as unreachable.
- **Tests.** `health_view_fails_on_outdated_coordinator.py` failed without the fix. `HealthPollTest` checks both inventories in simulated time.
- **Cost.** None measured. Without a quorum, the views count replicas as current against that coordinator's last known version.
