# Queries failed after a cleanup job had deleted the directory `spill`

- **Found by** a model, testing independently.
- **Symptom.** A large exact result failed with `58030` until the processes restarted.
- **Cause.** `SpillStore` created its directory only at the start. The directory always looks empty, because its files are unlinked.
- **Fix.** `Disk.restoreDirectory`, which the other directories already used, runs before a spill file is created and before the free space is measured. The query history had the same mistake.
- **Tests.** `SpillStoreTest`, `QueryHistoryTest`, and the script `deleted_spill_directory_fails_queries.py`.
- **Cost.** One `stat` for each spilled block.
