# A sample of the groups scaled a window partition that it had in full

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** Running totals per product were up to 517 times too high, and `present`, when a deadline allowed only a sample of the groups.
- **Cause.** The sample was drawn by the product, so it had every day of a few products. Each row still had the weight of the divisor, because nothing recorded the sampled keys.
- **Fix.** `GroupSampleSource` records them. `GroupSampleHoister` moves the sample above each window or aggregate whose keys include them, which then runs unweighted. Where the plan does not show that, as for `PARTITION BY product_id + 1`, the total has one contributing key and is only bounded. So is a total over a join of two samples, whose weights were multiplied although both had the same hash.
- **Test.** `intervals/group_sample_scales_complete_window` and `SampleKeyTest`.
- **Cost.** One further pass over the sample, to count its keys.
