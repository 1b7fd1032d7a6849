# A parameter for two columns was narrowed to the first one's type

- **Found by** a model, testing independently.
- **Symptom.** One untyped parameter for a `date` and a `timestamp` column stored midnight in the second. `UPDATE ... SET a = $1 WHERE b = $1` took its type from `SET`.
- **Cause.** A second, conflicting inference was ignored, and `WHERE` was bound last.
- **Fix.** Assigning it to a column of another kind is `42P08`, as in PostgreSQL; integers and strings among themselves stay allowed. `UPDATE` binds `WHERE` first, and all values before it converts any.
- **A wrong first version** kept the assignments in a map by column, in which two dropped columns are equal.
- **Tests.** `shared_parameter_takes_first_type.py`, `BinderTest`.
