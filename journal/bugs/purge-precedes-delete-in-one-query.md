# PURGE ran before the DELETE of the same query

- **Found by** a model, testing independently.
- **Symptom.** The two statements of the manual's "Erasing rows", sent as one query, succeeded and left the row in a data file.
- **Cause and fix.** The purge ran before its implicit transaction committed; it now gets `25001`. See [purge-in-script-keeps-rows.md](purge-in-script-keeps-rows.md).
- **Test.** `purge_precedes_delete_in_one_query.py`.
