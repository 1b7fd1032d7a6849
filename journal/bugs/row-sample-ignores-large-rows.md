# The sampled window over split keys ignored large unsampled rows

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** A sum over the repeat orders of a split key covered 29% when one order was 7% of its revenue.
- **Cause.** Rows unlike the seen ones were allowed for only in missing partitions, and none was missing. The row sample skips the largest rows as often as any.
- **Fix.** The n largest rows are all skipped with probability qⁿ, so the sample allows for as many rows of the manifest's largest value as are skipped together too often, like the allowance for unseen customers.
- **Test.** `intervals/row_sample_ignores_large_rows`.
- **Cost.** At a sample of a quarter, the upper bound grows by 14 times the largest value. The manifest cannot show that there is only one such row.
