# A date column stored the previous day

Found by a model, testing independently.

**Symptom.** Midnight in Paris, written in UTC, was stored as the UTC day under `--round --time-zone Europe/Paris`.

**Cause.** Only `timestamp` columns checked the offset.

**Fix.** With `--time-zone`, a value whose day differs in that zone is converted if it is midnight there or a Parquet
instant, and otherwise refused.

**What was tried.** Always converting would move dates that programs write as midnight in UTC.

**Test.** `date_column_drops_offset.py`; `FileLoaderTest.takesTheDateInTheNamedTimeZone`.

**Cost.** None.
