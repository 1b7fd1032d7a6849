# A cast of computed text ignored DateStyle

- **Found by** a model, reading the code; another confirmed it against PostgreSQL.
- **Symptom.** Under DMY, `$1::date` of the `varchar` 01/02/2024 failed with 22007 in a query with `ROLLUP`. So did the cast of any text column or expression.
- **Cause.** [The earlier fix](parameter-ignores-datestyle.md) converted only literals, in the binder. Under grouping sets a parameter is not a literal.
- **Fix.** `CAST` carries the session's date order to the engine, as it does the time zone.
- **Test.** `PreparedStatementTest.castsComputedTextByDateStyle`.
