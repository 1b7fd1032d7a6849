# A sweep on data that breaks assumptions

## Problem

The sweeps passed while 16 scripts showed false intervals, because their data never broke the arguments that had narrowed those intervals.
`sweep-coverage` also dropped its test of bias whenever it selected queries, which the command always does.

## The sweep

The source `assumptions` has one script for each kind of such data, with sizes and values that the seed determines. A script can make units costly, so that they are cut off whenever they start.
Twelve of its queries ran on 0a9cc515, with 50% and 99.5% of the data, and nine failed:

| Data | Result on 0a9cc515 |
|---|---|
| A costly bucket | 0% coverage |
| A costly partition under `LIMIT` | Every `present` row is wrong |
| One large row in a sampled window | 13% |
| A best seller with many matches in a broadcast | 51% |
| A group that a join selects | 52% |
| Equal rows without a parent | 53% |
| `least` of 30 totals; 24 limits | 75%; 90% |
| A sparse broadcast | Biased by 11% |

On later code it found [abandoned buckets](bugs/several-abandoned-buckets-count-as-one.md) and [quotients](bugs/quotient-by-difference-near-zero.md) that undercovered. CI runs it with one seed, without the best seller among 100,000 groups, which takes minutes.

## What the fixes cost

With 99.5%, 90% and 50% of the partitions, 56, 31 and 12 of the 59 pricing queries are within ±5%, as before. Their lowest coverage and their median ratio of width to error did not change either.
Small groups are NULL more often. On 400,000 lines at 50%, that share rose from 0.4% to 11% of the products' revenues, and from none to 14% of the revenues by store and category.
