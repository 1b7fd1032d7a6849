# Monitoring counted a coordinator that had left the quorum

- **Found by** a model, testing independently.
- **Cause.** After [a failed write of its log](full-leader-blocks-writes.md), a coordinator closes its Raft server but still answered the health poll.
  `cohash.cluster` showed three of three coordinators and a survivable zone loss. The only sign was a log line, which a full disk may not take.
- **Fix.** Such a coordinator refuses the poll, so the existing views, metrics and alerts show it.
- **Test.** `regressions/operations/failed_coordinator_counts_as_reachable.py`
- **Further triggers.** A coordinator with another cluster's disk, a diverged log or a hanging disk still answered the poll. Its reply now says when a quorum last confirmed its metadata.
  After 15 s it counts as not reachable, provided that the polling one has a quorum. A hanging disk shows only once something is written. `CoordinatorPollerTest` covers the rule.
