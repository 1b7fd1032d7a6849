# A lone small total was shown from three contributors on

- **Found by** a model, from the journal.
- **Symptom.** A total of 10 customers is shown in 7% of the samples of 10%, at three or more times its true value. That is a calculation; the sweep `assumptions` has such totals.
- **Cause.** The high threshold applied only if over 2% of the groups were small, which one group never is.
- **Fix.** A group needs half the contributors of the median group, up to the high threshold of 64q. A lone total needs 20q, as a spread does.
- **Why some bias must remain.** Whether a value is shown can depend only on the sample, so any threshold shows a group just below it only when that group is overestimated. A higher threshold only makes this bias smaller. A group that is shown half of the time is 10% too high at 64q, and 18% at 20q. Twice the true value is shown in under 1% of the samples.
- **What failed.** With 64q for a lone total, an unbiased count of about 60 seen accounts was NULL in 38% of the samples.
- **Changed test.** `CoverageSweepTest.estimatesRowsThatAreNoPlainSample` required an estimate from about five seen pairs. It now runs that query with 30% instead of 10%, with the same limits.
- **Test.** `biased_values.sql` in the sweep.
