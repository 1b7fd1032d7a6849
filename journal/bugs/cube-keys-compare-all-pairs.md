# An approximate join of CUBE groups compared all pairs

- **Found by** a model, with `sweep-coverage nested`.
- **Symptom.** On a 50% sample, an `EXCEPT` of two `CUBE`s of 20,000 groups took 9 s and was answered from 1 of 64 partitions. The sweep, which has no first wave, got 54000. A `FULL JOIN` had a lower bound of 0.
- **Cause.** An outer join adds the grand total to the groups, and made all their keys uncertain. A join on uncertain keys has no hash table.
- **Fix.** The keys stay certain. A grand total has NULL keys with or without a match, and the join's unseen rows already allow for unseen groups. The `EXCEPT` takes 1.1 s, on all 32 sampled partitions.
- **Test.** `GroupingSetKeyTest`.
- **Cost.** None known.
