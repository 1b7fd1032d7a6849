# An export of a query succeeded with 1.5% of its rows

- **Found by** a model, testing independently.
- **Symptom.** On a healthy cluster, `COPY (query) TO STDOUT` of 20 million rows wrote 1.5% of them, with label columns that nobody reads in a file. `cohash sql --format csv` did the same, and exited with 0.
- **Cause.** The export ran as an ordinary query, so the deadline of 3 s and the fallback to a sample applied.
- **Fix.** It runs as the export of a table does: exactly, within `cohash.max_deadline`. A requested sample, or `cohash_answer()`, still gives an estimate. In its export formats, the shell refuses a result without aggregates that may lack rows.
- **Rejected.** Dropping the label columns from the file: the shape of a result would depend on `cohash.sample_percent`, and programs that read those columns would break. Refusing every estimate in the shell's `csv` format: that is how programs read intervals. A grouping is refused only if it may lack groups and is `not fully sampled`.
- **Tests.** `export_writes_sample`, and `ExportTest`.
