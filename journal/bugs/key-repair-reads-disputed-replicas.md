# The key repair after a discard read disputed replicas

- **Found by** a model, reading the code.
- **Symptom.** With a partition marked as disputed, the repair committed. It deletes a row whose key another partition reports, and copies rows between partitions, so a damaged replica could delete or overwrite intact rows.
  The test shows the reads with marked replicas; no damaged file was used.
- **Cause.** Key lookups read disputed replicas so that loads continue, and the repair used the same requests.
- **Fix.** A disputed replica answers no scan or lookup of the repair, which then fails with `55000` and names the partitions. A missing key counts too, since it leaves a duplicate.
  A dispute also no longer postpones a repair that had skipped a lost partition, during which loads went on.
- **A rejected idea** was to skip disputed partitions like lost ones. They answer the key checks of loads, so an upsert could change the copy of a row that the later repair deletes.
- **Test.** `PartitionDiscarderTest.keyRepairReadsNoDisputedReplica`
- **Cost.** While a repair needs a disputed partition, all batches fail until an admin resolves the dispute. Two messages have a further flag.
