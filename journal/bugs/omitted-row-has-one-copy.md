# WHERE NOT EXISTS acknowledges a row with one copy

**This bug is open.**

- **Found by** a model, reading the code; reproduced by another.
- **Symptom.** An insertion commits while one of its two holders is destroyed, and is not acknowledged. A retry with `WHERE NOT EXISTS` and no batch id reads the row, inserts nothing, and succeeds while one disk has the row.
- **Cause.** A batch confirms its own deltas and those of [the keys that `ON CONFLICT` skipped](skipped-row-has-one-copy.md), but not the deltas that its queries read.
- **No fix was tried,** for lack of time. A writing statement could confirm the pending deltas of the tables that it reads.
- **Workaround.** Retry with a batch id, or with `ON CONFLICT DO NOTHING`.
- **Test.** `omitted_row_has_one_copy.py`, expected to fail.
