# A backup omitted the INSERT of the same query

- **Found by** a model, testing independently.
- **Symptom.** `INSERT ...; BACKUP TO ...`, sent as one query, succeeded, and the restored table lacked the rows.
- **Cause and fix.** The backup ran before its implicit transaction committed; it now gets `25001`. See [purge-in-script-keeps-rows.md](purge-in-script-keeps-rows.md).
- **Test.** `backup_omits_insert_of_same_query.py`.
