# One matching row of a broadcast was shown 5 times too high

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** The revenue of one SKU averaged 5.1 times the truth in the 20% samples that showed it.
- **Cause.** Each seen match has the weight 1 + r, which is unbiased only together with the samples that lack the product. The contributors were counted only among the customers.
- **Fix.** The nodes also count the broadcast's contributing root keys, in a bitmap of 64 bits per total. A weighted total needs 64q of them, or nearly as many as it has customers. The lower threshold of 3 would still show the revenue of five products about three times too high, by calculation.
- **What failed.** Exempting the totals that the weights hardly changed selected the samples without a weighted pair, and the sweep found them 15% too low. A fixed threshold of 64q hid joins of one row per key, which existing tests expect.
- **Test.** `intervals/single_match_scaled_by_broadcast` and `SampleKeyTest`.
- **Cost.** With over 1.6% missing, such a join has two more aggregates per total. At a 20% sample, a total or mean of fewer than about 200 products is NULL beside its bounds.
