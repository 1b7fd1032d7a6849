# Sampled outer self-joins with a correlated mode() outlast the deadline

**This bug is open** on a busy machine, where the script's 2 s leave no margin.

- **Found by** a model, as a lead; reproduced by another.
- **Symptom.** Three `FULL JOIN`s of a 40-row table with a split key, filtered by a correlated `mode()`, got 53000 at a 50% sample and a deadline of 2 s.
- **Cause.** A distributed outer join repeats its inputs: for the matches, for the unmatched rows, and for the split keys. Nested joins multiply those copies, and the `EXPLAIN` had 8,376 lines.
  The estimator searches the whole plan for each of its fragments.
- **Wrong guess.** A profile had 36% in `RangeKeys.chooseIndexes`, but no cache gains the required factor.
- **Partial fix.** A join on keys whose plan would have over four `Gather`s for each scan gathers each input once. The `EXPLAIN` has 550 lines. On 4 cores of a machine at a load of 60 to 90,
  a sampled run took 45 s or more under a profiler before, and 0.6 to 1.9 s after, also under one. `RandomQueryTest` and `CertainClaimTest` passed with that limit at 0.
- **What remains.** The script still got 53000 in 1 of its 3 queries at a load of about 100. The time is now spread over bounding and executing 34 gathered inputs in a new JVM. A limit of 2 gives the same plan.
- **Tests.** `PlannerTest.limitsCopiesOfInputsOfNestedOuterJoins` and `sampled_self_join_outlasts_deadline.py`.
- **Cost.** Such a join of large tables needs an exchange instead of broadcasts, and a sample of it gives bounds without an estimate. Joins without an equality still repeat their inputs.
