# `nullif` of a `char` and a `text` kept its padding

- **Found by** a model, comparing with PostgreSQL.
- **Cause.** PostgreSQL compares the two as `text`, and returns that type. Cohash compares strings without a conversion, and so returned the `char`.
- **Fix.** The result is converted to `text`.
- **Test.** The scenario `calls_resolve_as_in_postgresql`.
