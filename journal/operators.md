# Groupings, windows, joins and numerics at full depth

## Problem
On one partition of 100 million lines, commit d3a2b22 used 6.8 times less CPU than single-threaded DuckDB over the 59 pricing
queries, and 1.5 times less on TPC-H at scale factor 4 (one round each, on a busy machine). The dearest queries took 2 to 7
core-seconds, ten times the median, so they set a node's load. Their time was in operators that [generated loops](generated-loops.md)
do not touch. A [second set](../bench/workloads/usage-events) (without its `root_charge`, 42 queries), which I wrote on a schema with timestamps, doubles and text keys, stood at 1.7 on 20 million
rows, and 11 of them were slower than DuckDB, by up to 30 times. Five of the six worst boxed a value per row.

## Designs
**Sparse keys are paged** (`KeyPages`). A group key is indexed directly only if the product of its columns' ranges is small. A month
as a timestamp has 45 bits for 12 values, and the customers of a bucket are five dense ranges in 22 bits. A dictionary of values
serves only the first, a common stride only the first and badly (a day, not a month), and bucket-relative ordinals in the scan only the
second. A page table serves both: the high bits get a number from a nested `GroupTable`, and 0 or 8 low bits stay. A table
tries both on its stored keys whenever its layout has grown too wide, so it needs no statistics.

**A window numbers its partitions, and does not sort them.** One counting sort then groups the rows, and rows that arrive in date
order need nothing more. Partitions now leave in order of first appearance, which SQL allows. `min` and `max` use a monotonic queue.

**A join's table is filtered by an earlier one** (`BuildFilters`). TPC-H q9 hashed all of `partsupp`, although an earlier join had
kept 5% of the parts. The planner could copy that filter, but would guess its selectivity and run its LIKE twice. The engine
probes the table that it has already built.

**Exact sums of doubles add fixed-point slices** (`SlicedFloatSums`), as in Rump's and in Demmel and Nguyen's reproducible sums. A row
costs two plain additions instead of a chain of error-free ones whose length was mispredicted.

**Intervals and quotients stay unboxed for longer.** A difference of timestamps is `Durations`, by the mechanism of
[variable-scale-numerics.md](variable-scale-numerics.md). Rewriting `epoch(a - b)` in the compiler would have been shorter, but
misses a difference that a subquery computes.

## Each change alone
CPU ms of all processes per query. The builds before and after a commit ran alternately on the same 4 vCPUs, and each figure is the median of three
executions. The host had no AVX-512, and eight such pairs ran on it at once. Data: 100 million retail lines, TPC-H at scale factor
4, and from 81236a81 on, 40 million rows of the second set for the queries in words. Some first figures still include compilation.

| Change | Commit | Query | Before | After |
|---|---|---|--:|--:|
| Hash buckets of 8 bytes, not 16 | 678af2a9 | Lines per customer and product | 3940, 3490, 3750 | 2520, 2450, 2050 |
| | | `category_elasticity` | 5970, 5710, 6720 | 6420, 6050, 5380 |
| Paged keys; NULL in 32-bit slots | bced90d5 | Revenue by month timestamp and category | 2260, 2100, 2380 | 1020, 1000, 1070 |
| | | `category_elasticity` | 7700, 6560, 6740 | 5130, 6210, 5380 |
| | | `monthly_buyers` | 790, 860, 760 | 510, 510, 530 |
| | | `two_distinct_counts`: **slower** | 2190, 1970, 2120 | 2450, 2570, 2550 |
| Windows by counting sort | eea606b1 | `days_between_orders` | 2760, 2530, 2420 | 1370, 1400, 1550 |
| | | `repurchase_price_ratio` | 6040, 6690, 6520 | 5180, 4650, 4500 |
| | | A moving maximum by customer | 4590, 4350, 4450 | 1980, 2180, 2050 |
| Division in loops over doubles | 48e61832 | `line_price_spread` | 1820, 1920, 1950 | 1810, 1750, 1890 |
| Decimal sums without carries | 4b218791 | `line_price_spread` | 1900, 1760, 1680 | 1630, 1590, 1740 |
| Sliced sums of doubles | e4f9027d | `line_price_spread` | 1710, 1670, 1790 | 1640, 1320, 1320 |
| A moved key range drops its old codes | 57ff5a71 | `return_rate` | 2050, 2050, 1950 | 1370, 1600, 1390 |
| Pairs by prefix sums; a semi join stops early | d988f02c | `category_affinity`: **none** | 1070, 850, 930 | 950, 960, 1040 |
| | | q21: **none** | 1950, 670, 630 | 730, 760, 1980 |
| LIKE searches 8 bytes at a time | 34b27589 | q13 | 1490, 3610, 1160 | 1570, 1130, 1090 |
| Text positions unpacked by range | a2745952 | q13 | 1310, 1460, 1160 | 1190, 970, 950 |
| Filtered join tables; fewer searches by integer key | c2b50abc | q9 | 1970, 1690, 1890 | 750, 700, 900 |
| | | q2 | 290, 110, 200 | 110, 110, 80 |
| Semi joins before a join with an aggregate | 26f684bc | q20: **none**, so removed | 570, 380, 400 | 1020, 430, 380 |
| Durations, epochs, month shifts, substrings | 81236a81 | Sessions longer than an hour | 2330, 1420, 2000 | 320, 110, 100 |
| | | Charges by postcode prefix | 2350, 1580, 1400 | 1180, 760, 680 |
| Quotients through CASE, abs, floor, min, max | 7653b4ba | Mean of `abs(a / b - c)` | 5320, 5110, 6870 | 1080, 1130, 940 |
| | | `orders_above_own_average` | 2560, 2300, 2260 | 1750, 1620, 1660 |
| A bucket's parent rows are cached | f7ab1fd8 | Sessions by mail domain | 1660, 1190, 1360 | 390, 650, 680 |
| | | `loyalty_discount` | 1070, 1070, 860 | 920, 820, 930 |
| | | Top accounts with their mail addresses: **slower** | 590, 610, 650 | 760, 1080, 1300 |
| First rows of groups without a branch | 8271b30a | `orders_above_own_average`: **none** | 1520, 1440, 1770 | 1490, 1700, 1370 |
| Frames of doubles unboxed | 94c60dc1 | A moving average: **none** | 1510, 1560, 1660 | 1720, 2060, 1620 |
| Two grouping sets without a common first step | 7c2208d4 | `products_by_store`: **unclear** | 3330, 2170, 1770 | 2220, 2770, 1400 |
| A result is scattered into its hash ranges | | `category_elasticity` | 3580, 3610, 3090 | 3070, 3020, 3210 |

## Wrong guesses
- **Profiles on a saturated machine overstate mispredicted branches and cache misses.** The loop over pairs had 23% of its query, the gather into
  hash ranges 18 to 22%, and the boxed frames 23%. Removing each gained little or nothing that these runs can show.
- **Vectorized division.** I expected 8 ns a row instead of 23. Rounding to a scale per row stayed scalar and is now a third of
  the kernel, and AVX2 has no conversion between longs and doubles.
- **Paging a bitmap.** Its untouched parts cost no cache, so `two_distinct_counts` only paid for the page table. Sets are now paged above 27 bits, not 18.
- **The parent cache** replaced a bitmap of rejected rows, and I expected it to speed up every join to customers. A bucket's packed columns
  fit the cache already. It pays for expressions, and loses where it interns unique text that few rows need.
- **Semi joins first** was written for q20 when that took 4.5 s. Other planner changes had fixed the query by the time it was measured.

With split keys, `count(DISTINCT customer_id)` evaluated one CASE three times a row. Computing it once, as a mask over the values, took
`buyers_by_category` from 620 to 380 ms, `monthly_buyers` from 420 to 280 and `two_distinct_counts` from 1,220 to 1,140 (16 million lines,
medians of nine on a saturated machine, not alternated, and together with the 27-bit threshold).

Not measured alone: skipping the NULL rows of a division, and the 27-bit threshold.

## The misses against the roofline
On 2c3d4ff6, with 100 million lines and no AVX-512, three runs of the pricing mix gave 7.3, 7.4 and 7.1 against a target of 10. The wide table
gave 3.9 in one run (target 5), and TPC-H 2.6, 2.4 and 2.4 (target 3). The 6.8 above is from another processor, and is not comparable.
Memory bandwidth bounds a scan at [about 0.2 ns a line](engine.md#roofline), so instructions or cache misses bind in every class.
The last column is from profiles and counts of passes, not from separate measurements.

| Query | Ratio | ns per row read | What binds |
|---|--:|--:|---|
| `daily_orders` | 0.9 | | 14 ms in all, of which the coordinator takes 5. A ratio of 1.5 allows 8. |
| `discount_cost` | 1.6 | 2.9 | Unpacking and selecting. DuckDB has no join to lose, and a ratio of 10 would need 0.46 ns, less than unpacking the three columns. The wide table makes most queries of this kind. |
| `category_elasticity` | 1.5 | 130 | Three cache misses a row would cost about 20. The scan is under a third; the rest copies, splits, encodes and merges the groups of over 32 sampling units, and collects their garbage. |
| `products_by_store` | 1.8 | 90 | The same: the scan is a quarter. |
| `line_price_spread` | 2.0 | 110 | An exact 20-digit quotient, its exact square and four exact sums of doubles, where DuckDB rounds. |
| `repurchase_price_ratio` | 6.6 | 80 | A bucket's rows and hash table are 20 MB, so each of about 20 passes misses the L2 cache. |
| TPC-H q2, q15, q17 | 0.4 to 0.7 | | Not profiled at this size. They scan, probe or gather replicated tables of up to 13 million rows, where the layout gives no advantage. |

## The unseen set, and old against new
Commit 2e136482, 100 million rows, 4 vCPUs without AVX-512 for each cluster.

44 queries on a freight schema, written independently and not used for tuning, gave **4.3** (three runs: 4.4, 4.2, 4.3) against a target of 8,
after 10 warm-up passes. No query failed, and all 359 answers were right. Seven are below 1.5: `dispute_comment_search` 0.5, `cost_curve` 0.7,
`company_search` 0.8, `lapsed_express_shippers` 1.0, `service_mix_by_channel` 1.1, `monthly_net_revenue` 1.3 and `volume_response` 1.3. None has been profiled.

Each pricing query also ran alternately on three builds, for three rounds, with a deadline of 10 s. Their answers agreed. Each build had
110 s to warm up, in which this one started 6 passes and the others 2 and 3, which favors it.

| Older build | Queries that it answers | Its CPU over this build's: geometric mean | Core-seconds for those queries: older; this build |
|---|--:|---|---|
| bd0cb08 | 55 of 59 | 1.54, 1.47, 1.55 | 84, 84, 85; 31, 33, 34 |
| 4692d8d, the baseline | 53 of 59 | 1.97, 1.88, 1.94 | 70, 76, 73; 27, 29, 30 |

Nine queries cost more than on bd0cb08 in all three rounds (medians, ms): `product_revenue` 840 against 550, `price_percentile` 2,550 against 1,630,
`year_over_year` 550 against 370, `rare_segment_revenue` 420 against 290, `median_basket` 560 against 430, `best_day_by_category` 670 against 530,
`discount_range` 380 against 320, `abc_classes` 600 against 520, and `weekly_product_price` 73 against 65. The causes were not isolated.

## Not done
- A window or grouping by customer and product hashes 250,000 keys per bucket, outside the L2 cache. Partitioning the bucket by customer first would keep it inside.
- Text that only the top rows need (q10) is still read for every group, and `sqrt` and `power` of numerics are still boxed.
- A semi join to the lines of a few orders (q4, q21) builds its table from all lines of the morsel.
