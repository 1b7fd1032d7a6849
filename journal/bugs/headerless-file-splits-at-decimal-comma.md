# A semicolon file without a header was split at its decimal commas

- **Found by** a model, testing independently.
- **Symptom.** `Apfel;1,50` under `--no-header` loaded as `Apfel;1` and 50.
- **Cause.** Without a header, the delimiter is the comma.
- **Fix.** The file is refused if another delimiter gives each of its first 20 lines the number of the columns.
- **Tests.** The script `headerless_file_splits_at_decimal_comma.py`, and `FileLoaderTest`.
- **Cost.** A comma file whose unquoted texts fit such a delimiter in all those lines needs a header or quotes.
