# A time after a hyphen was read as an offset

- **Found by** a model, testing independently.
- **Symptom.** `20240131-10:30:00` was stored as midnight in a `timestamp` column. PostgreSQL refuses it.
- **Cause.** The parser allowed an offset directly after a date.
- **Fix.** A hyphen directly after a date is refused as ambiguous. `2024-01-31 -05`, which pgjdbc sends, stays valid.
- **Tests.** `time_after_hyphen_is_offset.py`, `ValueReaderTest`.
