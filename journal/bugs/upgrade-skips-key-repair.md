# Partitions that format 2 had discarded took batches without a key repair

- **Found by** a model, testing independently.
- **Symptom.** After a discard under 0.2.0, the upgrade, an upsert and `ACCEPT`, an exact answer had 2,080 rows for 2,000 keys, and 180 keys lacked the upsert.
- **Cause.** Only a discard of format 3 recorded that a repair is due, so the upsert ran on repeated keys.
- **Fix.** A discard of format 3 stores `keysChecked` as false, so null now identifies a loss of an earlier format. Such a loss has a pending repair, and every repair then checks all
  partitions, since the earlier release may already have moved outdated copies. That lasts until one repair has skipped no partition, also across a further discard.
- **Tests.** The script `upgrade_skips_key_repair.py`, and `MetadataStoreTest`.
- **Cost.** In a cluster that an earlier release discarded partitions of, the first batch after the upgrade waits for a check of all keys.
