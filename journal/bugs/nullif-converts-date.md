# `nullif` converted a date to a timestamp

- **Found by** a model, testing independently.
- **Symptom.** `nullif(date, timestamp)` returned a timestamp, and `nullif(timestamp, timestamptz)` a `timestamptz`. PostgreSQL returns the first argument's type.
- **Cause.** The result has the type in which the first argument is compared. Cohash converts both sides of such a comparison, while PostgreSQL has cross-type operators.
- **Fix.** A temporal first argument keeps its type, as a `real` did already.
- **Test.** `dialect.test`, with the results of PostgreSQL 15.

The same tester found two misleading errors, which `SqlParserTest` now covers: `date_trunc` of an interval was `42883` instead of `0A000`, and
`WITH ... DELETE` was refused as "DELETE in WITH".
