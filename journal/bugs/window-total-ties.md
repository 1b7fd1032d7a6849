# A window total was computed from other rows than the query returned

- **Found by** a model, testing independently.
- **Symptom.** Above `DISTINCT ON` with ties and one NULL parent key, the rows summed to 2,001 and `sum(total) OVER ()` was 201, labeled exact.
- **Cause.** Copies of a subplan agreed only while they stayed identical, behind a barrier, so that their fragments ran once or were sorted alike.
  `WindowToJoin` made a copy after the barriers were placed. Four other rules broke the same assumption: [with-limit-ties](with-limit-ties.md),
  [with-rows-frame-ties](with-rows-frame-ties.md), [with-split-key-ties](with-split-key-ties.md), [recursion-limit-ties](recursion-limit-ties.md).
- **Fix.** `TieBreaker` gives limits, windows and array aggregates a total order in the bound plan, before any rule runs. Such an operator is a function
  of its input rows, so no later rule has to treat its copies specially. It applies if the finished plan has two choices among ties in separate
  branches, a test that does not need to recognize copies, or one below a percentile, which reads its input in several rounds.
- **Floating-point sums** have no cheap order-independent form that merges. `FloatingPointSums` follows each sum through its copies: those on the nodes
  are kept exactly, and those on the coordinator must have equal fragments, or else the query is planned again with exact sums. A sliding window sum
  used a segment tree, whose grouping depended on the position of the partition; it now depends on the partition's own rows only.
- **Replicated tables.** Each node evaluated a `string_agg` or a floating-point sum of a replicated table on its own replica. The array is now
  broadcast, and the sum is kept exactly. This came from reading the plans. A later probe of sums, averages, deviations, correlations, `string_agg` and
  window sums, joined, correlated and crossed on 4 nodes, gave every node the same values.
- **Rejected.** Always breaking ties makes `SELECT * FROM t LIMIT 10` scan the table. Breaking them by the primary key needs properties that are
  not valid across a `LATERAL` join, and tables may have no key. Breaking them by each copy's own columns gives the copies different orders, hence the match by name.
- **Tests.** `RandomTieTest`, `RepeatedSubplanTest`, and the script `window_total_ties.py`.
- **Cost.** Such a query is planned twice and sorts by more keys, also if its two choices are unrelated. A `LIMIT` without an order in one of its
  subqueries reads its whole input. Not measured.
- **Equal values with different text**, such as 0 and -0, tied at first: a total of their lengths over `DISTINCT ON` was off by one in 6 of 15 runs. Their text is now a last key.
- **Remains.** That key is omitted for arrays, and above an aggregate or a window, whose estimates have no text. A group key, `min` or `max` also keeps whichever equal
  value arrives first; 16 such queries with two uses of the group showed no difference in 12 to 15 runs each.
  A second search tried 28 such queries on numerics, intervals, zeros and arrays, with another filter on each use, 25 times each. The kept value changed between runs (8 to 14 different results for each of 12 queries), as it may,
  but the two uses never disagreed: the one plan that was read kept them as equal fragments, which run once. So this was not reproduced.
