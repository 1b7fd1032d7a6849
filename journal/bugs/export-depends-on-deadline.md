# The export of a table depended on `cohash.deadline`

- **Found by** a model, comparing the manual with a running cluster.
- **Symptom.** With `cohash.deadline = '1ms'`, `COPY t TO STDOUT` failed on a healthy cluster with `53000`, "no quorum". The manual says that the deadline does not limit an export.
- **Cause.** An export ran without the deadline, but read the cluster's state like a query, which waits for a quorum for a third of it. By default that is 1 s, less than an election can take.
- **Fix.** `ParsedStatement.hasDeadline` excludes the export of a table, which now waits for a quorum, and is bound, like a write.
- **Test.** `ExportTest.exportsATableWithAnyDeadline`.
- **Cost.** Without a quorum, an export waits as long as a write before it fails.
