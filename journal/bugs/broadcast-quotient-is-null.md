# A quotient by a difference over a broadcast join was NULL with open bounds

- **Found by** a model that retested [the fix for divisors near 0](quotient-by-difference-near-zero.md). Release 0.4.0 estimated it.
- **Symptom.** With partitions missing, `sum(a) / (sum(a) - sum(b))` over a join with a partitioned table had no value, although the difference was half of `sum(a)`. Powers, and quotients by a total of both signs, had the same fault.
- **Cause.** The width of the divisor's interval was taken for its standard error. Over a broadcast that interval is a worst case, often 100 times the true error, and the second margin doubled it.
- **Fix.** `SignSketch` measures the operand's standard error from 8 sums with a random sign per root key. Where that is under an eighth, as for any other divisor, the value is shown and the second margin is dropped. The bounds remain worst cases. An integer division gets the same test through an entry for the divisor's reciprocal.
- **Rejected.** Showing the value whenever the worst case excludes 0: a margin of 40% on prices from 20 to 100 would still be NULL with half of the data. Judging each total by itself: the errors of price and cost cancel.
- **Tests.** `BroadcastWeightTest.estimatesFormulaWhoseOperandIsFarFromZero`, `closesTheBoundsOfAQuotientByAPreciseDifference` and `hidesQuotientByADifferenceNearZero`.
- **Cost.** 8 more sums for each total in such an operand, only if a broadcast is incomplete. A divisor near the threshold is shown mostly when it is overestimated: one quotient that 31% of the samples showed was 14% too low.
- **Not covered.** A divisor that is computed above a further aggregate, or in another subquery, is still judged by its worst case.
