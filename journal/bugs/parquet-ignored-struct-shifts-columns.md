# An ignored Parquet struct shifted columns

Found by a model, testing independently.

**Symptom.** With `--ignore-column refund`, the quantities were stored as `amount`, and the command exited with 0.

**Cause.** Hardwood 1.0.1 resolved a projected name to the first leaf of that name at any depth.

**Fix.** Hardwood 1.1.0 resolves only full paths, and returns fields in the requested order. It also decodes the legacy
BIT_PACKED null levels.

**Test.** `parquet_ignored_struct_shifts_columns.py`; `FileLoaderTest.doesNotMistakeANestedFieldForAColumn`.

**Cost.** None.
