# The health views failed in the outage that they should describe

- **Found by** a model, testing independently. It probably also failed `ZoneTest` in CI; no trace of that run confirms it.
- **Symptom.** With two of three coordinators and a node paused, `SELECT * FROM cohash.cluster` got `53000`, "could not be planned".
- **Cause.** Three waits of 1 s ran in sequence while the statement was bound: its own for a quorum, a second one in `checkHealth`, and the poll of the nodes.
  Three more made it worse. A poll waited for another session's poll, each reference to a view polled again, and so did each description of a prepared statement.
- **Fix.** `checkHealth` polls while it waits for the quorum, and polls again only if the confirmed state is newer. A poll delays the next one by at most 250 ms.
  The views of a statement share their polls, and a description computes no rows. `cohash.node_metrics` waits 1.5 s instead of 2 s, for the same reason.
- **Rejected.** Taking `quorum_available` from the statement's own read would report no quorum under a short deadline.
- **Tests.** `health_view_fails_without_quorum`, and `health_views_wait_for_each_poll`, in which all six queries failed before.
- **Cost.** With a silent node and continuous callers, a coordinator polls up to four times a second instead of once.
