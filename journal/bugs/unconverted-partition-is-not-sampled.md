# An unconverted partition of format 1 cannot be sampled (open)

- **Found by** reading the manual; a model reproduced it by making the conversion fail.
- **Symptom.** Between an upgrade and the conversion, a query that cannot read one whole partition by its deadline fails with `53000`, "2 late while running". Afterwards it is approximate.
- **Cause.** Such a partition is one step of the scheduler, since its rows are not in bucket order.
- **Why it is open.** A prefix of its rows is neither random nor made of whole families, so its intervals would be wrong. Selecting a bucket's rows by their hashes was not built.
- **Test.** The script `unconverted_partition_is_not_sampled.py`.
