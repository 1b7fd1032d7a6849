# A leader whose disk was full blocked all writes, without a log line

- **Found by** a model, testing independently.
- **Cause.** After one failed write, Ratis's log worker fails every later one and only calls `notifyLogFailed`. The leader's heartbeats went on, so there was no election.
- **Wrong guess.** That any failed write blocks the cluster. For a command, `RaftLogBase` closes the log and the others elect a leader, although the old one went on
  reporting itself as the leader. Ratis ignores the outcome of its own entries, such as a term's first, which is also the one that allocates a segment.
- **Fix.** `notifyLogFailed` logs the cause and closes the Ratis server, and a closed server knows no leader.
- **Rejected.** Exiting, which would end the approximate answers too, on all coordinators if their disks fill together. Stepping down, after which it could win again.
- **Tests.** `RaftDurabilityTest` and `FailedLogTest`.
- **Cost.** The coordinator needs a restart, as a follower with a failed log always did.
