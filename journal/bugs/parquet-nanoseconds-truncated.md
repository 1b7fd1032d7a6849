# Nanoseconds were dropped without a message

Found by a model, testing independently.

**Symptom.** Two different timestamps were stored as one.

**Cause.** They were formatted to six digits before the check, which also ignored further digits in CSV.

**Fix.** All nine digits reach `ValueReader`, which needs `--round` for those below a microsecond.

**Test.** `parquet_nanoseconds_truncated.py`; `FileLoaderTest.narrowsAParquetValueOnlyWithRound`.

**Cost.** None.
