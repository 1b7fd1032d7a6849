# Bounds showed values that were masked before the grant

- **Found by** a model, testing independently.
- **Symptom.** An admin set every salary to 0 and then granted the table. The upper bound of a sampled `max(salary)` was a former salary. Minimums, dates, sums and joined replicated tables had the same leak.
- **Cause.** The manifest's minimums, maximums and family bounds cannot be subtracted, so they kept removed values until a `PURGE`.
- **Fix.** A catalog change records the roles whose access may have grown, for each table that has had a removal (`AccessGrowth`, `StaleBounds`). So does a transaction that both removes and grants.
  Those roles get infinite bounds for the affected partitions, until a replica has measured the live rows. The state keeps the statistics of later batches, so continuous loads do not prevent that.
  An upgrade, a restore and a discard restrict every role but the admins in the same way, since the earlier grants are unknown.
- **A consequence.** `TRUNCATE` subtracted a replica's recorded sums, which keep the rounding errors of removed values. The measured sums no longer account for those, so it now scans a table that has had a removal.
- **Rejected.** Rounding the bounds still tells a salary within an eighth. Infinite bounds after every removal would take intervals from all analysts. Measuring after every removal would scan tables continuously.
  The catalogs of the retained load versions do not reach back far enough to tell who had access.
- **What remains.** A replica cannot measure the families of a table whose root key is not unique. As after a `PURGE`, that bound is rounded up to four bits, and limited by the live values.
- **Tests.** `bounds_reveal_masked_values.py`, `NonInterferenceTest`, `PrivilegeTest.measuresBoundsAgainAfterAGrant`.
- **Cost.** A grant or a new role causes one scan of each partition that has had a removal since its last one. The new role has NULL bounds until then, in an outage until the partition returns.
  The manifest has a new field, and the log a new command.
