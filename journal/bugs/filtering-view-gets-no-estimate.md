# A view that hides rows got no estimate

**This bug is open** for views with a join, subquery, aggregate or computed column, for views of a replicated table, and for tables with split keys.

- **Found by** a model, in the independent check.
- **Symptom.** With any partition missing, a role that reads a table only through a filtering view got 53000.
- **Cause.** Bounds use each partition's ranges, sums, NULL counts and largest customer, which describe the hidden rows too.
- **Fix.** If the view only selects columns and rows of one partitioned table, every row that the nodes return is visible. Such a query is planned and estimated without foreign keys, on a manifest
  that `PublicStatistics` reduces to the row counts, which every role can read. The other statistics are those that hold for any rows, so no assumption of the estimator is weakened.
- **Tests.** `PrivilegeTest.estimatesFromVisibleRowsOnly`, which shows the hidden maximum as a bound if the manifest is not reduced, and `filtering_view_gets_no_estimate.py`.
- **Cost.** A sum has open bounds unless a condition limits its column. That is necessary: one visible row of a missing partition can have any value, and no seen row or row count shows it.
  Exact queries of such a view are planned without value ranges and NULL counts; that was not timed.
- **What stays refused.** By the estimator's code, each of these could show hidden data even with the reduced manifest. `joining_view_gets_no_estimate.py` is expected to fail.

| The view has | An estimate would show |
|---|---|
| A join or subquery of partitioned tables | A hidden row as `uncertain`, if the row that decides it is missing |
| A replicated table | Its hidden keys as possibly missing groups, and their largest number of matches in a bound |
| Split keys, or rows that the transaction has written | Those rows are constants of the plan, and could become possibly missing groups and bounds |
| A computed column | Possibly the range of its hidden operands, if the planner evaluates it after a broadcast. That was not reproduced. |
