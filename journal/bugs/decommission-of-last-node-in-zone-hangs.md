# The decommission of a zone's last node did not end

- **Found by** a model, testing the fix of [move-leaves-batches-in-one-zone](move-leaves-batches-in-one-zone.md), which caused it. No release has it.
- **Symptom.** In a healthy cluster, the node was still listed 90 s after its partitions had moved.
- **Cause.** It deletes the replicated tables once peers in two zones confirm them. Its peers were the first four nodes, all in one zone, and the nodes of its own zone, of which there were none.
- **Fix.** The further peers are now outside the first peer's zone or rack.
- **Tests.** The script `decommission_of_last_node_in_zone_hangs.py`.
- **Cost.** None.
