# Answers said `no quorum` when the leader stopped with an entry in flight

- **Found by** fault runs of the metadata service; a model wrote the script.
- **Symptom.** Queries through the two healthy coordinators were approximate, with the reason `no quorum`, until the election.
- **Cause.** A follower has an entry of which it does not know whether it committed. The leader may have acknowledged it, so a [quorum read](../metadata.md) waits for a new leader.
  The election began after 1 to 2 s, and a query waits for a third of its deadline.
- **Fix.** A read that is still waiting after a third of its time, and at least 150 ms, checks who has replied (`ElectionRequester`). If a quorum has and the leader has not,
  it asks the member with the latest log to become a candidate. That one does so only if it has not heard from the leader either.
  It uses the request with which Ratis transfers leadership. That skips the pre-vote, which the other follower would refuse until its own election timeout.
- **Rejected.** A shorter election timeout causes elections on a loaded machine even when no read waits. Acknowledging only after a majority has applied an entry narrows the window, but does not close it.
- **Tests.** `ElectionRequesterTest`, and the script `leader_pause_reports_no_quorum.py`, whose 45 pauses gave no such answer. Before, the second did.
- **Cost.** A leader that pauses for a ninth of a query's deadline during a write is replaced, although it might have resumed. Commands in flight are sent again, and the new leader restarts the grace periods of repairs.
- **What remains.** Under a deadline of less than about a second, the election may not end within the query's wait.
