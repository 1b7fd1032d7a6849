# COPY skipped a row of NULLs that violates NOT NULL

Found by a model, testing independently.

**Symptom.** `COPY 2` for three rows, instead of `23502`.

**Cause.** COPY shared the loader's rule for a spreadsheet's empty rows.

**Fix.** In COPY, every record with the right number of fields is a row.

**Test.** `copy_skips_null_key_row.py`; `CopyParserTest.keepsARowOfNullsForTheConstraintCheck`, which replaces a case
that expected the skip.

**Cost.** Such files need `cohash load`.
