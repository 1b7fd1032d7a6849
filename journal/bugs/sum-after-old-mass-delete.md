# A proven sum was wrong after an earlier release's large DELETE

- **Found by** a model, while fixing [the same error in new data](sum-after-mass-delete.md).
- **Symptom.** After an upgrade from format 2, `sum(price)` was `[999999.36, 999999.36]` for a true 999999.50. The first script passed, since replaying the log counts the removed rows. It takes a snapshot to lose them.
- **Cause.** Formats 1 and 2 did not count removed rows, so the allowance for rounding was that of the 50 remaining ones.
- **Fix.** Sums of those formats are unverified, and prove nothing. The scan that refreshes family bounds now also returns sums. The difference becomes the number of removed rows whose
  allowance covers it, so data without an error is as precise as before. The sums themselves stay, since nodes hold the same ones. The survivor of a discarded partition is verified again.
- **Test.** `sum_after_old_mass_delete.py` and `RemovedRowCountTest`.
- **Cost.** One scan of each partition after the upgrade, on at most half a core per node. Until all partitions of a table are scanned, its sums are scaled by row counts.
  Replicated tables are not scanned, so a hard bound of a sum of their old rows is the row count times the largest value.
