# The final plan outlasted the deadline

- **Found by** the benchmarks; a model, testing independently, wrote the script.
- **Symptom.** A regression over 180,000 estimated groups failed with "the result could not be completed", although all partitions had responded. With the [group sample](../fallback-answer.md)
  it passed on idle cores only. A slow final plan without a grouping always failed.
- **Cause.** The group sample started at 3/4 of the timeout even if the rounds had long ended, and nothing else was cheaper than the full plan.
- **Fix.** The group sample starts at 1/2 if the rounds have ended. Without one, or if it is slow, the query runs again on [its smallest sample](../../docs/internals/dispatch.md#waves).
- **Tests.** `PlanThreadsTest`, `FinalPlanDeadlineTest.finalPlanOverManyRowsIsEstimatedFromTheSmallestSample`, and the script `estimating_many_groups_outlasts_deadline.py`.
- **Cost.** The fallbacks take core time from a final plan that runs past half of the timeout.
- **What no fallback can answer.** `FinalPlanDeadlineTest` still expects 53000 for a join of two gathered rows with 10^12 generated ones. That work is the same for 1% of the partitions as for all,
  and SQL can make it arbitrarily large without reading a table. No choice of partitions then yields an estimate in time, and a row of NULLs would only disguise the refusal.
