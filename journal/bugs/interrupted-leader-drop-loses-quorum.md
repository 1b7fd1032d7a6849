# An interrupted drop of the leader left no quorum

- **Found by** a model, testing independently.
- **Symptom.** Of two coordinators, the leader was dropped, and the other crashed before it had stored the change. After its restart every write failed with `57P03`, for good.
- **Cause.** Only the leader had the entry with both sets of members. Ratis lets no coordinator outside the new set be a candidate, and that one refused its vote to the shorter log.
- **Fix.** A leader never appends its own removal. It transfers the leadership to the coordinator that runs the statement, which then repeats the request.
  A coordinator that restarts during a change [now also votes](restarted-new-coordinator-cannot-be-added.md).
- **Tests.** `CoordinatorMembershipTest.interruptedDropOfTheLeaderCompletes`, `interrupted_leader_drop_loses_quorum.py`.
  CI omits the script, whose 25 s include the start of a coordinator. On starved cores, that one had accepted no connection by then in one of three runs.
- **Cost.** Writes wait during the transfer, for up to 3 s if it fails. A message of protocol 5.
