# After DISCARD, exact joins counted rows without a referenced row

- **Found by** a model, testing independently.
- **Symptom.** `count(*)` of a join was 947, labeled exact, where 900 rows matched.
- **Cause.** The planner removes a join that a foreign key makes redundant, but reverted rows referenced a deleted product. The changelog said to repeat corrections before `ACCEPT`, where they are refused.
- **Fix.** Once a loss is recorded, the planner and the estimator see only parent keys. The procedure repeats corrections after `ACCEPT`.
- **Tests.** `RevertedPartitionTest`, and the script `discard_breaks_foreign_key.py`.
- **Cost.** Such a cluster, and one restored from its backups, runs those joins for good.
