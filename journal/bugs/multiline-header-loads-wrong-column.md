# A header cell with a line break named the wrong column

- **Found by** a model, testing independently.
- **Symptom.** `"Tax⏎Rate"` loaded into `tax` instead of `tax_rate`, with exit code 0. Without a column `tax`, the file was refused.
- **Cause.** The search for the header split physical lines, while the parser skipped the whole record.
- **Fix.** A candidate for the header continues past line breaks in a quoted field, for the loader and for `COPY` in CSV format.
- **Cost.** None.
- **Tests.** `FileLoaderTest`, and `multiline_header_loads_wrong_column.py`.
