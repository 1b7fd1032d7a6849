# The export of a table failed for memory where that of a query succeeded

- **Found by** a model, testing independently.
- **Symptom.** `COPY events TO STDOUT` of 150 MB failed with `54000`, and `COPY (SELECT * FROM events) TO STDOUT` worked.
- **Cause.** The table form used the path of a write's input, which has no spooler.
- **Fix.** Both forms use `QueryRunner.runExport`, which has one.
- **Tests.** `table_export_exceeds_memory`.
