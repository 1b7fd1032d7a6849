# A size that is positive wherever a plan has rows

## Problem

[An independent test](independent-coverage.md#1-outer-join-to-a-sparse-child-table) found that a count over `orders LEFT JOIN refunds`
covered 37% with one partition of 1,000 missing. The variance of the missing units is scaled by their size x. That was the row count of
one table, here `refunds`, which 60% of the partitions lack. With x = 0, the estimate and its margin both assumed that nothing was missing.

## The kind

The fault needs only a unit with x = 0 that contributes. I checked each way of choosing x against that, and found two more.
Coverage of `sparse_child_table.sql` at 99.9%, seed 1, with 1,200 draws before and 300 after:

| Plan | x before | Coverage | x now | Coverage |
|---|---|---:|---|---:|
| Left, right and full joins | Rows of one side | 39 to 40% | Rows of both sides | 98% or more |
| A median over such a join | | 75% | | 100% |
| `UNION ALL` | Rows of the first branch | 39% | Rows of all branches | 98% |
| Debits of a ledger whose entries cancel | The column's sum, if no partition's sum is negative | 19% | That sum only if no *value* is negative, else rows | 99% |
| `NOT EXISTS` | Rows of the left side | 100% | Unchanged | 100% |

## Not chosen

Scaling the variance by the larger of the missing size and the missing unit count would cover whatever x is. It was not built: the
estimate would stay short by a whole partition (a true error of 0.12%, against 0.008% now), and the percentiles and unseen rows use x too.
