# Consecutive subscripts were applied one after the other

- **Found by** a model, testing independently.
- **Symptom.** `a[2:3][1]` was an element instead of `{}`.
- **Cause.** They address two dimensions in PostgreSQL.
- **Fix.** The parser reads them together.
- **Tests.** `postgres_semantics.test`, and the script `slice_then_subscript.py`.
- **Cost.** None.
