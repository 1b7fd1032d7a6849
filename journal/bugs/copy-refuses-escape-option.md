# `COPY FROM` refused `ESCAPE`

- **Found by** a model, testing independently.
- **Symptom.** `ESCAPE '\'` failed with `0A000`, so an export with that option did not load back.
- **Cause.** `BlockCutter`, which finds the ends of records, knew only the quote.
- **Fix.** It skips an escaped quote, and `CsvSplitter` follows PostgreSQL: an escape before any other character is data, and two quotes end and start a quoted section.
  The loader's `--backslash-escapes` stays strict. The fix adds one comparison for each quoted byte.
- **Tests.** The script `copy_refuses_escape_option.py`, and `CopyParserTest`, whose random comparison of the cutter and the splitter now varies the escape.
