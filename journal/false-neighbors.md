# False neighbors in an aggregate

## Problem

With under 2.5% of a window's rows missing, a row's seen neighbor counted as its true one. That holds for one row at 97.5%, but an aggregate of thousands nearly always
contains some false ones, and all of them err in one direction. An independent test found a count of gaps over 3 days covering 70% at 99.9% and 6% at 99%.

## Change

Under an aggregate, neighbors are uncertain unless it is unlikely that any row is missing. Summing those bounds row by row would be useless, so two limits apply while rows are rarely missing:

- An unseen row changes the `lag` of at most as many rows as the offset. Joins already had that mechanism, the deviation limit.
- The true neighbor resembles some seen row of its window partition. This is an assumption; the manifest's range would allow a price ratio of 1,000.

The first version made `repurchase_price_ratio` ±25% at 99.9%. Since every term could now be NULL, so could their sum, and the union of the strata took that for zero.
A sum whose bounds exclude zero is no longer considered nullable.

## Cost

| Query, at 99.9% | Coverage before | After | Half-width | True error |
|---|---:|---:|---:|---:|
| Count of long gaps | 70% | 100% | 1.1% | 0.27% |
| Orders of split keys, grouped by their gap | 92% | 100% | 132% | 0.45% |

Grouping by a `lag`, a moving frame, and a `lag` beside a rank in one window get no deviation limit, so they are honest but very wide.
