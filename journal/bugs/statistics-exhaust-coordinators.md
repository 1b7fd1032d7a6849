# Ten wide tables ended a coordinator, at each start

- **Found by** a model, testing independently.
- **Symptom.** With 4,000 partitions and a heap of 1 GiB, the coordinator ran out of memory at 2,000 columns, and again while it replayed its log.
- **Cause.** Nothing bounded tables × columns × partitions, and a snapshot made four more copies of the manifest.
- **Fix.** Snapshots are streamed, one partition at a time, so such a directory opens in the same heap. `StateLimits` refuses with 54000 what
  would grow the statistics, the catalog or the batch ids past a share of the heap, and a backup that would not fit.
- **Rejected.** Checking only before the submission: concurrent batches would each pass. Using each coordinator's own heap in the state
  machine: they would diverge. So the entry records the submitter's heap.
- **Tests.** `StateLimitsTest`, and the script `statistics_exhaust_coordinators.py`.
- **Cost.** A heap of 1 GiB admits about 740 columns in 4,000 partitions, and 275 in one batch. Before, more worked until a snapshot or a backup.
