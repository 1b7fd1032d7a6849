# INSERT ... SELECT of a typed constant into varchar(n) failed with 22001

- **Found by** a model, testing independently.
- **Symptom.** `'EU'::text` was too long for `varchar(10)`.
- **Cause.** The length check became a `CASE` whose only operand that is no literal was the branch that raises the error. The engine took it as the key of a lookup table, and evaluated it for every row.
- **Fix.** Only the first operand of `CASE`, `coalesce`, `AND` or `OR` can be such a key.
- **Tests.** `ModificationBindingTest`, and the script `insert_select_constant_varchar.py`.
- **Cost.** None.
