# A temporary view returned one column under the name of another

- **Found by** a model, testing independently.
- **Symptom.** After its table was replaced with two columns swapped, `SELECT *` in the view followed the new order. With fewer columns it failed with XX000.
- **Cause.** A view sees the first n columns of a table, which is right only while the catalog keeps that table unchanged.
- **Fix.** `TemporaryView` records the column names, and the view reads them by name.
- **Tests.** `PreparedStatementTest`, and the script `temporary_view_swaps_columns.py`.
- **Cost.** None.
