# With one counted unit, every group of one row was shown

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** At a sample of one partition, all groups were `present` and averaged 10.5 times the truth.
- **Cause.** A total to which all counted units contribute had infinitely many contributors.
- **Fix.** It has as many as it takes on average to occupy all units, or as the manifest proves: the seen total divided by the largest counted contribution.
- **Test.** `intervals/one_partition_shows_sparse_groups` and `SampleKeyTest`.
- **Cost.** With under about 20 units, a total that is small beside the largest customer is NULL beside its bounds.
