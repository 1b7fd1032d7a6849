# DELETE ... USING with an ambiguous name deleted every row

- **Found by** a model, testing independently.
- **Symptom.** `DELETE FROM orders USING refunds WHERE order_id = refunds.order_id` deleted all orders. PostgreSQL gives 42702,
  and 42712 for `DELETE FROM orders USING orders ...`.
- **Cause.** The binder rewrote the syntax to `WHERE EXISTS (SELECT ... FROM refunds WHERE ...)`. The subquery's tables hid the
  target, so the condition did not depend on the target row.
- **Fix.** `ModificationBinder` binds the condition in one scope of the target and the `USING` items, and builds the `EXISTS` from the bound
  plans. As in PostgreSQL, a `USING` item cannot refer to the target.
- **Tests.** `ModificationBindingTest`, and the script `delete_using_removes_all_rows.py`.
- **Cost.** None at run time. A statement that relied on the hiding must qualify its names.
