# The coverage sweep

## Problem

The 104 queries of [the coverage report](coverage-report.md) all covered, while an unfiltered gross margin covered 60%. The report needs a
cluster and unseeded samples, pools the columns of a query, and its data had been written by the author of the estimator. One test drew five
samples per query, and another failed only when its first unseeded sample happened to show a rare row.

## Design

- **Random data, not only random queries.** The seed also draws the skew of customers, products and amounts, and how much a customer's rows
  resemble each other. Most faults below needed one corner of that space.
- **A sample costs a merge.** Each partition's result of a fragment is kept, so a draw takes milliseconds. The seven scripts at five levels,
  with 1,000 draws for each failing cell, took 46 s on six threads.
- **Draw until it is clear.** A cell stops once so few misses would be unlikely at 90% coverage, and otherwise goes on to 1,000 draws.
  A cell that truly covers 92% can therefore pass the screen; one at 85% hardly can.
- **Each column by itself.** A sum that covers 100% hid the average beside it.

The sweep reproduced all seven known faults on the old estimator, within a few points of the figures from a real cluster (64% against 57% for the margin).

## What it got wrong

It first counted an interval with one open end only when it missed. A query with 18 misses in 1,020 answers was reported at 0%.

Its first 100 random queries found only two faults in the old estimator, one of them the margin. Random queries
are a weak search; [replicates.md](replicates.md) lists what 600 found in new code.

## Later seeds

| Seed | Queries | Found |
|---|---|---|
| 71, 72 | 1,024 random, 200 fixed | Nothing |
| 73 | 1,024 random | `stddev(quantity)` covered 35%. The mean price happened to be near the square of the mean quantity, so the largest customer's sum of squares was estimated from its prices. |
| 1 | 128 contrasts, a new kind | 31 failures; see [correlated-errors.md](correlated-errors.md) |
| 101, 102 | 1,024 random, 209 fixed | A minimum of sparse counts covered 81%; this and the following are in [few-customers.md](few-customers.md) |
| 121 | 1,024 random | Nothing |
| 131, 132, 134 | 1,024 random, 228 fixed, 160 on 8 partitions | A mean per customer covered 92.2% |
| 141 | About 400 random, then stopped | A rare nullable sum covered 91% |
| 151, 152, 154 | 1,024 random, 228 fixed, 160 on 8 partitions | On 8 partitions a maximum covered 83%, after a narrowing of that day |
| 161, 164 | 1,024 random, 160 on 8 partitions, at eeabe388 | Nothing |
| 281, 283, 284 | 271 fixed, 1,024 random, 256 spreads and contrasts, at 05caa622 | A maximum covered 91.7%; see [concentrated-customer-in-any-group.md](bugs/concentrated-customer-in-any-group.md) |
| 291, 293, 295, 282 | 282 fixed, 1,024 random, 160 on 8 partitions, 157 fixed from 80% to 99%, with the first fix of that | Nothing |

A square now gets its proven bound. The same coincidence broke a product of two different columns in a module test (47%), so a proportional column must also be as large, per mean, as either factor.

A new *kind* of query found more than 2,000 further queries of the old kinds did. Reading each term for the case in which it cancels is the cheaper search.

The hashes of the later runs name builds that never landed. Their changes of the estimator landed together, after `bb043029`.
