# One matching row of a broadcast was shown 5 times too high

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** The revenue of one SKU averaged 5.1 times the truth in the 20% samples that showed it.
- **Cause.** Each seen match has the weight 1 + r, which is unbiased only together with the samples that lack the product. The contributors were counted only among the customers.
- **Fix.** The nodes also count the broadcast's contributing root keys, in a bitmap of 64 bits per total. A total that the weights change by over 5% needs 64q of them. The lower threshold of 3 would still show the revenue of five products about three times too high, by calculation.
- **Test.** `intervals/single_match_scaled_by_broadcast` and `SampleKeyTest`.
- **Cost.** With over 1.6% missing, such a join has one more aggregate per total. At a 20% sample, a total or mean of fewer than about 250 products is NULL beside its bounds.
