# A long table name stopped every coordinator for good

- **Found by** a model, testing independently.
- **Symptom.** After `CREATE VIEW` on a table whose name has 60,000 characters, every statement failed with 57P03, also after a restart.
- **Cause.** The view's dependencies are property names. Jackson wrote the entry, and refused to read a name of over 50,000 characters.
- **Fix.** As for [batch ids](batch-ids-make-snapshot-unreadable.md). `LogEntry` also decodes each entry before it is submitted, so any
  other asymmetry fails one statement. Names are not truncated, since stored ones may be long.
- **Tests.** `StoredMetadataTest`, `StuckClusterUpgradeTest`, and the script `long_name_poisons_raft_log.py`.
- **Cost.** One more decoding of each entry.
