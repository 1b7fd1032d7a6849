# INSERT stored a value that COPY could not load back

- **Found by** a model, testing independently.
- **Symptom.** The export of a table with a value of 1,100,000 characters was refused with `54000`.
- **Cause.** Only the parser of `COPY` applied the limit on a field.
- **Fix.** `INSERT`, `UPDATE` and `CREATE TABLE AS` apply it too. Values that they copy unchanged from a table are exempt, so that rows of earlier releases can still be updated.
- **Tests.** The script `inserted_long_value_does_not_load_back.py`, and `AtomicCommitTest`.
- **What remains.** Longer values that are already stored, or that a column default computes, and rows whose escaped text exceeds 64 MiB, do not load back.
