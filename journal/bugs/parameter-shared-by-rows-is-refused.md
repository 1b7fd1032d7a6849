# A parameter that two rows of VALUES share is refused (open)

- **Found by** a model, testing independently.
- **Symptom.** `VALUES (1, $1, NULL), (2, NULL, $1)` into columns of different types gets `42P08`. PostgreSQL and release 0.2.0 accept it.
- **Cause.** A regression of [this fix](shared-parameter-takes-first-type.md): all rows are bound before any is converted, where PostgreSQL converts row by row.
  That fix stays, since the bug before it stored wrong values.
- **Test.** `parameter_shared_by_rows_is_refused.py`, which fails.
