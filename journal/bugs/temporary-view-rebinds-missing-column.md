# A temporary view lost a condition when a column was renamed

- **Found by** a model, testing independently.
- **Symptom.** After `orders.customer_id` was renamed, a view with `customer_id IN (SELECT customer_id FROM orders)` or a `NATURAL JOIN` returned every customer, labeled exact.
  After `ALTER a TYPE numeric`, `WHERE a / 2 = 1` lost its row.
- **Cause.** The view is bound again at each use, without the columns that have gone. The name then meant the outer query's column. Only the types of the outputs were compared.
- **Fix.** A column that has gone, or whose type has other operators, stays in scope as a placeholder. The view fails with `55000` if its plan reads one. That replaces `42703`.
- **Rejected.** Failing after any change of its tables would break views that do not read the changed column. Failing after a conversion in the view's own
  transaction would break dbt's `sync_all_columns` for a column that the model filters by.
- **Tests.** `temporary_view_rebinds_missing_column`, and the scenario `temporary_view_reads_changed_column`.
