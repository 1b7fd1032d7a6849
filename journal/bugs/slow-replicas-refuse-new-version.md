# A small batch is visible before slow replicas have applied it (open)

- **Found by** reading the manual; a model reproduced it by delaying the nodes' writes of data files.
- **Symptom.** `COMMIT` returns, and queries then fail with `53000`, "0 of 4 partitions responded (4 late)", until a replica has applied the batch.
- **Cause.** Only a batch that is predicted to be slow is [withheld](../withheld-versions.md). Any other is visible once it commits, and `CommitSubmitter` waits at most 2.5 s for the replicas.
  No query may then read the previous version, which lacks an acknowledged batch.
- **Tried.** With `MIN_WITHHELD_ROW_COUNT = 0`, which withholds every batch, the script passes. No fault run or system test was run with it.
- **Why it is open.** By the code, every commit would then have the costs of a large one. It needs a second log entry, and ends with `08007` if the quorum is lost in between.
  It waits for all partitions, not only its own, so one slow pair delays every write for up to 5 minutes. Statements read the visible version, so concurrent small updates would probably conflict more often too.
  Waiting longer before the acknowledgement would help only the writer, and leave the queries of other sessions refused.
- **Test.** The script `slow_replicas_refuse_new_version.py`.
