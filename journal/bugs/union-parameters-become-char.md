# Two untyped operands of a UNION became char

- **Found by** a model, testing the fix of [parameter types in a chain of UNIONs](union-parameter-typed-by-later-operand.md), which caused it.
- **Symptom.** `SELECT $1 UNION SELECT $2 UNION SELECT char_column` with `'ab'` and `'ab '` returned 2 rows. PostgreSQL infers text and returns 3.
- **Cause.** Type inference merged two untyped operands into one, and so bypassed the rule that they are text.
- **Fix.** It keeps all untyped operands until one has a type, and then calls `Coercer.unifyTypesPairwise`, as the final conversion does.
- **Tests.** `BinderTest.infersParameterTypes`, and the script `union_parameters_become_char.py`.
