# An expression of a nullable `time` key of ROLLUP failed with XX000

- **Found by** a model that compared random grouping sets with PostgreSQL. 0.4.0 has it too.
- **Symptom.** `SELECT extract(hour FROM starts_at) ... GROUP BY ROLLUP (starts_at)` failed if the column had a NULL.
- **Cause.** A function is computed once for each entry of a dictionary, including the empty placeholder of NULL rows. Only an `SqlException` stays with its unused entry, and `TimeOfDay.toMicros` threw another exception.
- **Fix.** It throws `22007` for the empty text.
- **Test.** The scenario `rollup_of_nullable_time`.
