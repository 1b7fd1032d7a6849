# An oversized broadcast was refused, although a sample would fit

- **Found by** comparing the manual with the deadline promise; a model wrote the script.
- **Symptom.** A join that broadcasts 64 MB failed with `54000` in `best_effort` mode, although every partition responded. With `cohash.sample_percent = 25` it was answered.
- **Cause.** Only `53000` made a query return its [fallback answer](../../docs/internals/dispatch.md#waves).
- **Fix.** A `54000` in the rounds of a query that broadcasts partitioned rows releases those rounds and starts the smallest sample. If that fails too, the first error is returned.
- **Tests.** `BroadcastLimitTest.estimatesAnOversizedBroadcastFromTheSmallestSample`, `PlanThreadsTest`, and the script `oversized_broadcast_is_refused.py`.
  `OversizedQueryTest` required the refusal of one such query. It now does so in `exact` mode, and otherwise accepts a valid estimate too.
- **Measured.** A count and a grouped sum over broadcasts of 64 and 192 MB, on 8 and 200 partitions: all 60 answers were labeled approximate, and all 120 intervals covered.
  They span four or more orders of magnitude, and one estimate was a seventh of the true value.
  A `NOT EXISTS` covered in 30 of 30, but its estimate was twice the true count, as for the unmatched rows of any incomplete broadcast.
- **Cost.** The estimate is from 1.25% of the partitions at any deadline, and only `exact` mode shows the error with its hint.
- **Later.** With [waves](../waves.md), any size error of a query that may be approximate starts its first wave; `oversized_result_is_refused.py` shows a large partial result.
  The same fallback was not tried there: it would start a second execution of each query that a full heap has just ended.
