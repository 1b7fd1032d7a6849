# A decommission did not end while another node was down

- **Found by** a model, testing independently.
- **Symptom.** A node without replicas stayed in `cohash.nodes`, after one insert into a replicated table.
- **Cause.** It was a holder of that delta, which was kept for the node that was down.
- **Fix.** Deltas with a decommissioned holder are released as soon as two replicas have applied them.
- **Tests.** `LastCopyTest`, and the script `decommission_waits_for_down_node.py`.
- **Cost.** The node that was down copies the replicated tables whole.
