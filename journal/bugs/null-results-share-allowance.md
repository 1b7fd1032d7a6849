# A column that is NULL in all groups but one kept the allowance of all

- **Found by** a model, testing independently.
- **Symptom.** `CASE WHEN product_id = 0 THEN sum(amount) END`, and a total minus the budget of a `LEFT JOIN`, undercovered for a product that one customer dominates.
- **Cause.** All groups were listed, so they shared the risk of an unseen customer, but only one had an interval.
- **Fix.** Nothing is shared if an expression reads an estimate under a condition other than a guard, or together with the optional side of an outer join.
- **Tests.** `null_results_share_allowance`, and `selected_group.sql` in the sweep.
- **Cost.** Above 1.6% missing, every group of such a query gets the allowance of a lone total.
