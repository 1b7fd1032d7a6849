# A refused node counted as the second copy of a batch

- **Found by** a model, testing independently.
- **Symptom.** A node started at its usual port on another cluster's disk. The coordinator refused it, but staged an `INSERT` on it. One lost disk then lost the rows.
- **Cause.** Staging checked only the node id, and a refused registration begins no incarnation.
- **Fix.** A node stages nothing until a coordinator has accepted its process.
- **Tests.** `StagingServiceTest`, and the script `foreign_node_counts_as_copy.py`.
