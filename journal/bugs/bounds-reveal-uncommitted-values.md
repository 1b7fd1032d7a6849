# Bounds showed values that their own transaction had removed

- **Found by** a model, testing its fix of the [masked values in bounds](bounds-reveal-masked-values.md).
- **Symptom.** One transaction inserted salaries and then masked or deleted them. A role that could read the table throughout got one as the upper bound of `max(salary)`.
  The first fix also missed a view that began to show a column because its function was replaced.
- **Cause.** The statistics of a batch are merged from its steps, and bounds cannot be subtracted. No role's access had grown, so nothing was measured.
- **Fix.** A commit names the tables in which a step may remove rows of an earlier one (`TransientRows`). Their bounds are stale for every role but the admins.
  The growth of access also considers a view's functions, and the memberships of its owner.
- **Rejected.** Measuring the partitions before the commit, which would add a scan to the latency of small transactions.
- **Tests.** `PrivilegeTest.showsNoValueThatItsOwnTransactionRemoved` and `showsNoValueThatAReplacedFunctionHadMasked`.
- **Cost.** After such a transaction, its partitions are scanned, and analysts get NULL for the bounds that depend on them until then. A table that gets such transactions faster than it is scanned has no such bounds.
