# A cut-off partition stood for one unseen group

- **Found by** a model, testing independently.
- **Symptom.** A customer that alone had the first 100 products was cut off. All ten rows of a `LIMIT` were wrongly `present`, and a rank of 101 had the bounds 1 to 2.
- **Cause.** With little missing, limits and ranks allowed only for the groups that are unlike the seen ones, and `UnseenRowEstimator` counted one for each cut-off partition.
- **Fix.** It counts one for each row of that partition's largest customer.
- **Test.** `cut_off_partition_counts_as_one_group`.
