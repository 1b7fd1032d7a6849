# Equal rows without a parent formed an unrecorded family

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** A sum over guest sales of one product covered 50% at a 50% sample. So did one over the equal rows of a split key.
- **Cause.** Without a primary key such a row is hashed on all its values, so equal rows share a partition. The statistics of deltas and of replicas counted each as a family of one row.
- **Fix.** Both number those families by that hash. Statistics of earlier formats are marked as unverified. The estimator widens them to the worst case, and the background refresh, which could only lower a bound, now also raises it to what a replica measures.
- **What failed.** The first version missed a partition without any parent row, which the model of `RandomHistoryTest` showed once it counted equal rows together too.
- **Test.** `intervals/equal_guest_rows_undercover`, `intervals/equal_rows_of_earlier_release_undercover` and `RemovedRowCountTest`.
- **Cost.** A load hashes those rows once more. Each delta has one more field in the log. After an upgrade, intervals over such a table are wide until its partitions have been scanned once.
