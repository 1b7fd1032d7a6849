# Sampled outer self-joins with a correlated mode() outlast the deadline

**This bug is open.**

- **Found by** a model, as a lead; reproduced by another.
- **Symptom.** Three `FULL JOIN`s of a 40-row table with a split key, filtered by a correlated `mode()`, get 53000 at a 50% sample and a deadline of 2 s.
  On 3 cores of a busy machine, the query took 0.7 to 2.6 s unsampled after its first run, and 5 to 7 s sampled. Under that load, some unsampled runs got 53000 too, with deadlines of 3 to 5 s.
- **Cause.** In a profile of the coordinator, where a sampled run took 25 s on 6 busy cores, 36% of the samples were in `RangeKeys.chooseIndexes`. It searches the whole plan for smooth expressions again for each exchange.
  Caching that would not suffice: the deadline needs a gain of 12 times, and the rest is spread over bounding and comparing subplans. The plan itself would have to shrink.
  The `EXPLAIN` has 8,376 lines, against 2,831 with one join fewer, and takes 0.4 s.
- **Not reproduced** with a correlated `IN` in place of `mode()`: 12 such queries took at most 0.9 s sampled.
- **No fix was tried,** for lack of time.
- **Test.** `sampled_self_join_outlasts_deadline.py`, expected to fail. It may pass on a fast machine.
