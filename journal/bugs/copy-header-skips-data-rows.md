# COPY with HEADER skipped data rows

Found by a model, testing independently.

**Symptom.** `COPY 1` for 4 rows, the third of which spelled the column names.

**Cause.** The search for a header below a title accepted any of 21 lines, and any common delimiter.

**Fix.** COPY skips more than one line only if no skipped line can be a row, and never for `HEADER match`. The header's
delimiter replaces only the format's default, and is an error if the rows fit the default.

**Test.** `copy_header_skips_data_rows.py`; `CopyParserTest.skipsNoLineThatMayBeARow` and
`keepsADelimiterThatTheRowsFit`.

**Cost.** A title of several lines that is padded with delimiters needs `cohash load` if the table accepts its lines as rows.

**Regression.** The first fix only counted the delimiters of the later lines, and so refused `Generated on Monday,,` even
where a type or NOT NULL rejects it (`copy_refuses_two_line_title.py`). `FileHeader.isPaddedTitle` now checks those.
