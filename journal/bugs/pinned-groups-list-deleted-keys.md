# Possibly missing groups list keys that were deleted before a grant

- **Found by** a model, testing independently.
- **Symptom.** A sampled query at an earlier version listed a deleted key of a referenced table, which the role was granted only later.
- **Cause.** The pinned check covered only scanned tables, and the binder decided on referenced ones by the latest privileges.
- **Fix.** If the role's access to a referenced or root table has grown since, the query runs as if it could not read those keys. Refusing it would have failed exact queries that never touch that table.
- **Test.** `pinned_groups_list_deleted_keys.py`.
- **Cost.** Such an answer lists fewer possibly missing groups.
