# A small batch was visible before slow replicas had applied it

- **Found by** reading the manual; a model reproduced it by delaying the nodes' writes of data files.
- **Symptom.** `COMMIT` returned, and queries then failed with `53000`, "0 of 4 partitions responded (4 late)", until a replica had applied the batch.
- **Cause.** Only a batch that was predicted to be slow was [withheld](../withheld-versions.md), and no size predicts a slow disk. Any other was visible once it committed.
  No query may then read the previous version, which lacks an acknowledged batch.
- **Fix.** Every batch with rows is withheld, and the estimate of its size is gone. Three changes lower the cost for which this was first rejected:
  - The publication waits only for the partitions that the withheld versions change, not for all.
  - A commit that fails with `40001` returns once the batch that it lost to is visible, so that a retry does not conflict with it again.
  - The log withholds at most 32 versions, so many writers would have published unapplied ones. `CommitAdmission` queues a coordinator's commits while 16 are withheld or undecided.
- **A second trigger,** found by a model that tested this fix: the log publishes a withheld batch with a schema change as soon as another schema or role change follows. Such a change now waits for that batch first.
- **Rejected.** Waiting longer before the acknowledgement helps only the writer. Letting a query choose the previous version would let a client read version 8 and then 7.
- **Tests.** `WithheldVersionTest`, and the scripts `slow_replicas_refuse_new_version.py` and `schema_change_publishes_unapplied_batch.py`.
- **Cost.** Each commit has a second log entry, and ends with `08007` if the quorum is lost between the two. While both replicas of a written partition are slow, all later writes wait, for up to 5 minutes. If the batch changes the schema, so do schema and role changes.
  The second entry did not show in one run on 6 cores of a busy machine, with 4 nodes and 3 coordinators:

  | Sessions | 0.4.0: commits a second; median | With this fix |
  |---|---|---|
  | 1 that inserts a row | 22; 44 ms | 23; 42 ms |
  | 8 | 56; 140 ms | 62; 128 ms |
  | 60 | 113; 554 ms | 141; 434 ms |
  | 4 that update the same row | 14; 66 ms, and 172 conflicts in 4 s | 14; 71 ms, and 168 |

- **What remains.** A version is published unapplied after 5 minutes, if no replica of a partition responds, if three or more coordinators each admit many commits at the same moment, or if two commit schema changes at the same moment.
