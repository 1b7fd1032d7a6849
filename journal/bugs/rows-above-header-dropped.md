# Rows above the header were dropped as a title

Found by a model, testing independently.

**Symptom.** A sorted file loaded 5 of 15 rows, and the command exited with 0.

**Cause.** The lines above the header were never examined.

**Fix.** The loader splits them like data, and refuses one that may be a row (`FileHeader.mayBeRow`).

**Test.** `rows_above_header_dropped.py`; `FileLoaderTest.namesTheCauseAndLoadsNothing`.

**Cost.** A title that looks like a row must be removed. A line with a single text and otherwise empty fields is still a
title, since spreadsheets save titles that way.
