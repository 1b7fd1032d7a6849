# The sum of a column that is mostly 0 was shown as 0

- **Found by** a model, testing independently.
- **Symptom.** A store whose refunds were all in missing partitions had the sum 0, in a `present` row. One seen refund was shown as a sum of many contributors.
- **Cause.** Only a `FILTER`, a condition or a NULL made a total conditional. Every row with a stored 0 counted as a contributor.
- **Fix.** The nodes count the units with a nonzero total for every sum whose terms may be 0 by the manifest. A total that is 0 in a seen group is conditional, and so is a sum over a broadcast join, whose units are not counted. If a mean's sum is 0 in over 2% of the groups, the mean needs that sum's contributors, because hiding only the zeros would bias the others upward.
- **What failed.** An earlier attempt broke two tests and was reverted, and this one at first broke two as well. `CertaintyStratumTest` has ten refunds that are all in the stratum; a total that is hardly scaled now needs no contributors. `seenGroupKeepsItsZero` required the wrong 0, and was [replaced](../changed-fault-tests.md).
- **Tests.** `sum_of_sparse_column_shown_as_zero` and `UnevenColumnTest`.
- **Cost.** One more moment for each such sum. A group whose true sum is 0 is NULL with a bound of 0, unless the manifest proves it.
