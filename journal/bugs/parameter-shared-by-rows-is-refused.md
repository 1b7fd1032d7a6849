# A parameter that two rows of VALUES share was refused

- **Found by** a model, testing independently.
- **Symptom.** `VALUES (1, $1, NULL), (2, NULL, $1)` into columns of different types got `42P08`. PostgreSQL and release 0.2.0 accept it.
- **Cause.** A regression of [this fix](shared-parameter-takes-first-type.md): all rows were bound before any was converted.
- **Fix.** `INSERT` converts each row before it binds the next, as PostgreSQL does.
- **Tests.** `parameter_shared_by_rows_is_refused.py`, `BinderTest`.
