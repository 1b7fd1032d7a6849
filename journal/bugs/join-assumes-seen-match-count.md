# A join assumed that no missing key has more matches than the seen ones

- **Found by** a model, testing independently.
- **Symptom.** A best seller with 40 promotion days, among products with one or two, made a count cover 51% at half of the data.
- **Cause.** A given missing key exceeds n seen ones with the probability 1/(n + 1). But the largest key is missing with the probability q, and it decides the sum.
- **Fix.** The seen extremes replace the manifest's only while q is under 1.6%, and no partition was cut off.
- **Cost.** Above that, such joins are as wide as the manifest's largest key allows.
- **Tests.** `join_assumes_seen_match_count`, and `SharedErrorRateTest` for a joined aggregate.
