# Under a batch id, a COMMIT or SELECT counted as a write

- **Found by** a model, testing independently.
- **Symptom.** One `INSERT` gave `writes.committed` = 2 over HTTP, and "2 statements" in the console.
- **Cause.** The commit added its own requirement through the method that also reports a write of the running statement.
- **Fix.** It adds the requirement alone.
- **Tests.** The script `batch_id_marks_commit_as_write.py`, and `HttpOutcomeTest`.
- **Cost.** None.
