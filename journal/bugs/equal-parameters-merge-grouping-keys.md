# Parameters with equal values became one grouping key

- **Found by** a model, testing independently.
- **Symptom.** `ROLLUP (quantity / $1, quantity / $2)` with 10 and 10 returned the detail row twice and no subtotal.
- **Cause.** Parameters become literals before keys are compared.
- **Fix.** Under grouping sets, `ExpressionBinder` marks each value with its parameter number.
- **Tests.** The script `equal_parameters_merge_grouping_keys.py`.
- **Cost.** As in PostgreSQL, such a query is 42803 if its select list and its keys use different parameters for one value.
