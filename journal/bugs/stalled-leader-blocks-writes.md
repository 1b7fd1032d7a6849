# A leader whose disk hung blocked all writes and exact answers

- **Found by** a model, testing independently, which delayed the syncs of each coordinator in turn. A follower affected only its own clients.
- **Cause.** Ratis commits no entry that the leader has not synced, and the leader's heartbeats need no disk, so there was no election.
  The followers had the uncommitted entry, so every quorum read waited for it too.
- **Fix.** A leader sends nothing once its log has had unsynced entries, and no progress, for 5 s. The others then elect a leader.
  It cannot win meanwhile, because a candidate must first store its term.
- **Rejected.** Closing the Raft server, as for [a failed write](full-leader-blocks-writes.md): a stall often ends by itself, and may affect all disks at once.
- **Test.** `regressions/operations/stalled_leader_blocks_writes.py`
- **Limit.** A leader whose syncs each take less than 5 s stays the leader, and slows every commit.
