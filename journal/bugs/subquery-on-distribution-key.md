# The latest day was taken for complete when its partition was missing

Found by a model, testing independently.

In a table that is distributed by `day`, `sum(amount) WHERE day = (SELECT max(day) ...)` was `6703.62 [0.00, 6703.62]` for a true 8,396.91.

The one-row broadcast made `day` a constant, so all rows seemed to be in one partition, and a seen row proved its group complete. But the
broadcast held only an interval, and the seen rows were those of another day. `PropertyDeriver` now derives no constants from a broadcast
that reads a partitioned table. Correcting only the estimator was not enough: the planner used the same fact to group within partitions.

Tests: `subquery_on_distribution_key.py` and `CertainClaimTest`.

Cost: such a query is merged across partitions like any other, and its approximate answer is wide even if that day's partition answered.
