# A missing outlier biased the shown totals and means (K16)

- **Found by** a model, from the journal.
- **Symptom.** With the partition of one very large sale missing, its group was shown at about half of its value. If that sale was half of the table, all other groups were shown twice too high. The bounds were valid.
- **Cause.** A lone outlier is [not scaled](../lone-outlier-estimate.md), and a missing one is spread over all groups.
- **Fix.** A total or formula is only bounded where a missing lone outlier may change it by over 10%, through its own group or through the covariate. The limit is a fractional support, so a sum of such groups is shown again once it is large enough.
- **What failed.** Applying that to every outlier hid the total of 40 similar ones in `CertaintyStratumTest`, which the counted ones estimate. An outlier is therefore lone only if fewer than nine are as large.
- **Tests.** `UnevenColumnTest.hidesAValueThatAMissingOutlierMayBias` and `outlier_among_many_groups_too_low.py`; `one_of_similar_outliers_too_low.py` shows what remains, and fails.
- **Second fix.** With G ≥ 50 groups, G/50 missing outliers were disregarded, so that one outlier would not hide every group. Its own group was shown at 0.86 of its value on average. The sample is the same whichever group has it, so the limit now applies to each group.
  The wrong guess was that this would hide many values: the rental queries have the same figures at 50%, 90% and 99.5% as before.
- **What remains.** A group that has only one of nine or more similar outliers is shown too low while that one is missing, inside valid bounds. The limit cannot apply to those as it is; see "What failed".
- **Cost.** While such an outlier is missing, a result shows only the bounds of the totals that are under ten times its size. The pricing mix has the same figures at 50%, 90% and 99.5%. Of the 32 rental queries, 12, 6 and 2 mostly have only bounds at those shares; how many did so before was not measured.
