# A small sample on a slow node was refused

- **Found by** the independent check; a model, testing independently, wrote the script.
- **Symptom.** With one slow node of four, 7 of 32 queries with `cohash.sample_percent = 1` failed with "0 of 100 partitions responded (1 late while running)".
- **Cause.** A running partition was neither hedged nor replaced, since it may just be large, and the sample had no room for another. An aggregator that merged slowly had the same effect at any sample size.
- **Fix.** [The backup sample](../../docs/internals/dispatch.md#the-backup-sample), in `BackupSample`.
- **Tests.** `SlowNodeTest`, and the script `sample_on_slow_node_is_refused.py`.
- **What failed.** A backup of exactly 1%, polled on both replicas, still failed when both replicas of one of its partitions were slow. It now asks more partitions than it needs.
  A tester found that it sent many copies of a 20 MB broadcast, so their total is now at most 16 MiB.
  Two designs were rejected on paper. Replacing the running partition fails a query whose partitions all need most of the round. A hedge in the round's own attempts would discard the merged results that it overlaps.
- **P1 and P2.** The simulation checks that no bucket counts twice. The planned sample wins whenever it arrives in time, and the replaced partitions are `late while running`, which the intervals do not treat as missing at random.
- **Cost.** A round that lacks 1% at its half or its end executes up to 4% or 20% more partitions. One whose results are more than 1/16 of the timeout late now answers from the backup, where it used to wait until 9/10.
