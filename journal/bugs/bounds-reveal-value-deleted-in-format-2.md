# A bound showed a value that was masked under storage format 2

- **Found by** a model, by reading. The script then showed it on release 0.5.0.
- **Symptom.** Salaries were masked under format 2, and the cluster ran release 0.4.0 before its upgrade. A role that got access afterward saw a former salary as the upper bound of `max(salary)`.
- **Cause.** A grant has only those tables measured whose statistics count a removed row, or have unverified sums. Formats 1 and 2 counted none, and formats 3 and 4 verified the sums without measuring the bounds.
- **Fix.** The metadata cannot tell which tables those are. So the first command of format 6, and the restore of an earlier backup, count one removed row in every table and have it measured (`StaleBounds.suspectRemovals`).
- **Rejected.** Hiding all bounds until then: every analyst would lose intervals after the upgrade, for values that they could already see. Only a role whose access grows, and any role after a restore, waits for the measurement.
- **Tests.** `bounds_reveal_value_deleted_in_format_2`.
- **Cost.** One background scan of each partition after the upgrade. It was not timed on large data.
