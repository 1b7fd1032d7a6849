# A symbolic link to a file of the same directory doubled its rows

- **Found by** a model that tested the operator's tools.
- **Symptom.** With `e.latest.csv` linked to `e.1.csv`, the directory's batch had each row twice, with exit code 0.
- **Cause.** Each entry of a directory was a file of its batch, whatever its target.
- **Fix.** A batch has each real path once for each table, under its own name if it is in the directory.
- **Cost.** A directory that was loaded with such a link now counts as changed, so repeating its command stops. Its rows are already doubled.
- **Test.** `ResumePlannerTest.omitsASymbolicLinkToAFileOfTheSameBatchAndTable`.
