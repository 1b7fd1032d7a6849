# An abbreviated number in a Parquet string was expanded

- **Found by** a model, testing independently.
- **Symptom.** The string `1.23457E+11` was stored as 123457000000, and `--decimal-separator` had no effect on such columns.
- **Cause.** Whether values are typed was a property of the file.
- **Fix.** String columns are read as in a comma-separated file.
- **Test.** `parquet_text_exponent_is_expanded.py`.
