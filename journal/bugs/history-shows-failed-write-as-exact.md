# The history listed a failed or rolled back write as exact

- **Found by** a model, testing independently.
- **Symptom.** An `INSERT ... SELECT` that got `23505` had a green entry with its row count. So had the writes of a script that a later error rolled back.
- **Cause.** The entry was final once the statement had its rows, and keys are checked at the commit.
- **Fix.** A session keeps the entries of its writes until the transaction ends (`UncommittedQueries`). They then get the commit's error, or the state `rolled_back`, also in `cohash.queries` and the log file.
- **Tests.** The script `history_shows_failed_write_as_exact.py`, and `HttpOutcomeTest`.
- **Cost.** A write enters the history only when its transaction ends. Of over 200 in one transaction, the log file has the earlier ones as they were executed. The duration histogram still counts executions.
