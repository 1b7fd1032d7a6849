# A paused coordinator made queries through the others fail

- **Found by** a model, testing independently.
- **Symptom.** For 3 s after a pause during a commit, queries failed with "0 of 16 partitions responded".
- **Cause.** Every node asked the coordinator that had last polled it for the new version, and waited 3 s for that one request.
- **Fix.** After each 200 ms without a reply, a registered node also asks the next coordinator, and then prefers the one that answered.
- **Tests.** `WithheldVersionTest`, and the script `paused_coordinator_refuses_queries.py`.
- **Cost.** While the coordinators are slow or lack a quorum, a node sends one request to each.
