# UPDATE types a shared parameter by column order

- **Found by** a model, testing independently.
- **Symptom.** `SET ts = $1::timestamp, day = $1::date` stores midnight if the table declares `day` first.
- **Cause.** `bindAssignments` binds by column index, and PostgreSQL in the written order.
- **Fix.** It binds in the written order.
- **Test.** `update_parameter_typed_by_column_order.py`.
