# INSERT stored a value that COPY could not load back

- **Found by** a model, testing independently.
- **Symptom.** The export of a table with a value of 1,100,000 characters was refused with `54000`.
- **Cause.** Only the parser of `COPY` applied the limit on a field.
- **Fix.** `INSERT`, `UPDATE` and `CREATE TABLE AS` apply it too. Values that they copy unchanged from a table are exempt, so that rows of earlier releases can still be updated.
- **Tests.** The script `inserted_long_value_does_not_load_back.py`, and `AtomicCommitTest`.
- **A column default** could compute a longer value, as a later run confirmed. `RowPage` now refuses it too, and the scenario `long_default_is_refused` tests that.
- **What remains loses no data.** The export of a longer value that is already stored is complete, and `COPY FROM` refuses it with `54000` and stores nothing. A backup does not go through `COPY`.
  A row of 40 values of a million backslashes exceeds 64 MiB in the text format, and is refused in the same way. It loaded back in CSV and in the binary format.
