# COPY refused a title of two lines

- **Found by** a model, testing a fix.
- **Symptom.** `HEADER true` failed on a file whose second title line was padded with commas. bb043029 had loaded it.
- **Cause.** The [fix for skipped rows](copy-header-skips-data-rows.md) took any later line with enough delimiters for a possible row.
- **Fix.** `FileHeader.isPaddedTitle` also checks whether a type or NOT NULL rejects the line.
- **Test.** `copy_refuses_two_line_title.py`.
