# In a chain of UNIONs, a later operand decided a parameter's type

- **Found by** a model, testing independently.
- **Symptom.** In `SELECT $1 UNION SELECT shipped_at ... UNION SELECT ... WHERE order_date = $1`, the parameter was a date and lost its time of day. PostgreSQL infers a timestamp.
- **Cause.** All operands were bound before the columns of the first two were unified.
- **Fix.** While parameter types are inferred, each operand is unified with the preceding ones before the next is bound.
- **Tests.** `BinderTest.infersParameterTypes`, and the script `union_parameter_typed_by_later_branch.py`.
