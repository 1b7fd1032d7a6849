# An INSERT of wide rows failed with 40001 on every attempt

- **Found by** a model, testing independently.
- **Symptom.** `INSERT ... SELECT` of 25,000 rows of 3 kB into a replicated table failed after 60 s, with the hint to resend it.
- **Cause.** Pages were bounded by rows, so one delta exceeded the message limit, and the stager retried that like a node's failure.
- **Fix.** `PageSizes` bounds spooled pages and the slices of `DeltaBuilder` at 8 MiB. A request past the message limit, which now takes a
  single row of about 64 MiB, fails at once with 54000.
- **Tests.** `WideRowTest`, and the script `wide_insert_never_commits.py`.
- **Cost.** One pass over the text lengths of each page.
