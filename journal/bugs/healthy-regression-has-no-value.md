# A regression over many groups had no value, although its exact answer fitted the deadline

- **Found by** a model, testing as an analyst.
- **Symptom.** A price elasticity over 39,000 groups took 0.12 s in the mode `exact`. In the mode `best_effort`, under a deadline of 1.1 s on an idle cluster, it was NULL or got `53000`.
- **Cause.** The last wave computes dozens of sums for each group of each partition, in case some partition will be missing. With 750 rows in a partition, nearly each row is a group, and the wave took 0.8 to 2.3 s.
- **Fix.** If the planner predicts that (`StatisticsCost`), the last wave first runs the plan of the mode `exact` (`ExactAttempt`). The execution with statistics follows after a head start, or at once if nodes are slow, and both continue.
  It also waits for a running first wave until half of the timeout, since it would starve that.
- **What failed.** With a head start of 1/8 of the timeout, the second execution began just before the first had ended, and one of five queries was refused.
- **Rejected.** Running only one after the other loses most of the deadline when a partition is late. Trying every query that way doubles the work of those whose time is in the scan.
- **Test.** The script `healthy_regression_has_no_value.py`.
- **Cost.** If such a query cannot be exact, its sample has up to 0.5 s less time, and the nodes do some work twice.
- **What remains.** A query that broadcasts partitioned rows or needs an exchange gets no such attempt, nor does one under overload.
