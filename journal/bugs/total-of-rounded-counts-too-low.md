# A total of small groups' counts over a broadcast was 29% too low

- **Found by** a model, as a tester.
- **Symptom.** With 70% of the partitions, `sum(n), max(n)` over `count(*) AS n` by product and day showed 0.71 of the true sum.
- **Cause.** Each count of 1 was scaled to 1.43 and rounded to 1. The check for that bias recorded the outputs of the plain Aggregate on the nodes, which over uncertain rows are not those of the query.
- **Fix.** It records the query's call, so the sum is bounded as it is without a broadcast.
- **Test.** `NonlinearFormulaTest.showsNoBiasedEstimate`, `intervals/total_of_rounded_counts_too_low`.
- **Cost.** Only bounds for such a sum, where rounding changes it by over 3%.
