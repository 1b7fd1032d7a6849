# A copy of a running local cluster recorded a rollback

- **Found by** a model, testing independently.
- **Symptom.** The original committed a batch after its directory was copied. The copy never started, and failed every write with `55000`.
- **Cause.** The copy's coordinator polled the nodes at their recorded addresses before its own had registered. Those were the original's, with the same cluster id and key, and a later version.
- **Fix.** `cluster start` gives a copy a new cluster key, so no process of one can connect to the other. That also keeps the copy's first batches and queries from the original's nodes.
- **Rejected.** A node could refuse a coordinator that is not in its list, but that would cover only polls, and two lists may spell one address differently.
- **Limit.** A cluster without mutual TLS, or whose `credentials` is a symbolic link, is not separated.
- **Tests.** The script `copied_cluster_polls_original_nodes.py`, and `RelocatedClusterTest`.
