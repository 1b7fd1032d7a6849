# A small batch is visible before slow replicas have applied it (open)

- **Found by** reading the manual; a model reproduced it by delaying the nodes' writes of data files.
- **Symptom.** `COMMIT` returns, and queries then fail with `53000`, "0 of 4 partitions responded (4 late)", until a replica has applied the batch.
- **Cause.** Only a batch that is predicted to be slow is [withheld](../withheld-versions.md). Any other is visible once it commits, and `CommitSubmitter` waits at most 2.5 s for the replicas.
  No query may then read the previous version, which lacks an acknowledged batch.
- **Why it is open.** Withholding every batch should fix it, at a second log entry for each commit. That changes the timing of every write, and was not tried.
- **Test.** The script `slow_replicas_refuse_new_version.py`.
