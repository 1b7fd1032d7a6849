# A sample of the groups showed totals of one sampled row

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** Totals per product from a sample of product-days averaged 10 times the truth. Distinct counts from a sample of their values averaged 1.2 to 1.4 times.
- **Cause.** The weight was right, but a product was listed only if one of its days was sampled, and no threshold counted the sampled days.
- **Fix.** Each row carries the hash of its sampled key, and a weighted total needs the contributor threshold in distinct hashes. A distinct count needs it in sampled rows, since one row packs adjacent values.
- **What failed.** A fixed threshold of 64 keys also hid the grand total of a sample of 30 groups, which two existing tests expect. With the finite-population correction, a total of nearly all sampled keys is shown.
- **Test.** `intervals/group_sample_shows_sparse_totals` and `SampleKeyTest`.
- **Cost.** Such totals are NULL beside their bounds.
