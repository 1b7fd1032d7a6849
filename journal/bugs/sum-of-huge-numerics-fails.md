# Aggregates of numerics over 1e308 fail (open)

- **Found by** a model, reviewing a test from which such a value had been removed.
- **Symptom.** `sum`, `avg` and `stddev` fail with `22003`, "out of range for type double precision", on a healthy cluster. PostgreSQL answers.
- **Cause.** Not examined; the message suggests that a value is cast to a double for its interval.
- **Test.** The script, which is expected to fail. `HeavyQueryGenerator` should get its numeric of 900 digits back with the fix.
