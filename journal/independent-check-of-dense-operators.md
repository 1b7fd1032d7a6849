# Independent check of the dense operators

A model that wrote none of the code tested the engine's changes since 0.5.0 for about 20 minutes, on real processes, against PostgreSQL 15.
It read the code and the user docs, but not the authors' journal entries. It found one bug, which 0.5.0 has too.

## The wholesale queries

It wrote the 31 queries of `bench/workloads/wholesale` before it read any engine code. At 300,000 lines, all ran and agreed with DuckDB.
That run had no warm-up and shared its cores, so it says nothing about speed.

## What was compared

The dimensions had 600, 40,000 and 270,000 rows, to reach each branch of `DimensionJoin`. The fact table had about 105,000 rows, and one
customer had over a quarter of the orders. Values included NULL, the extremes of `bigint`, NaN, infinities, -0 and empty text.
Every cluster had 2 nodes and `cohash.minBucketedRowCount` at 1,000. Joins of dimensions ran twice, so that the second run could use the caches.

| Subject | Test | Differences |
|---|---|---|
| Joins, distinct counts, percentiles, windows | About 600 random queries on 2 partitions. 420 of them followed a restart with heaps of 256 MiB, from three clients, with `cohash.minShuffleRows` at 2,000. | 0 |
| Caches after writes | About 390 random queries on 2 and 12 partitions, between updates, upserts, deletes, dropped and added columns, `TRUNCATE`, `DROP` and `CREATE`, and in transactions that commit or roll back | 0 |
| Caches and versions | 8 rounds of writes with pinned versions, a purge and changes of column types; then 42 queries beside 148 transactions that delete and reinsert dimension rows | 0 |
| Key types | Dimensions with integer, numeric, date, timestamp, text and composite keys, probed with other types and scales | 0 |
| Dictionary codes | 37 queries with unions, grouping sets, `CASE` over two dimensions, and casts that would fail on unmatched or deleted rows | 0 |
| Windows | 15 queries with stacked windows, nearly sorted input, ties and unusual offsets | 0 |
| Range merges | 21 groupings of 1.08 million rows in 12 skewed partitions, by sparse, text, numeric and floating-point keys | 0 |
| Sampling | 136 random queries at 50%, checked only for errors | 0 |
| `power` and `exp` | 27 expressions on 12,000 rows, compared digit by digit | The bug below |

Seven comparisons had no reference, because PostgreSQL timed out or overflowed.

## The bug

`power(10.0, 1.000000002)` returned 10.000000046051702, and PostgreSQL 10.0000000460517020. PostgreSQL takes the scale from a logarithm
that it rounds to 8 digits, so near a power of ten the scales differed by one. `NumericMath` now rounds likewise, and `SplitPower` declines those rows.

## Wrong guesses

- `SourceKey` ignores `DeletedRows.unstoredRows`, which suggested a stale index in a transaction. Queries after uncommitted deletes were right.
- A cached dictionary holds the values of deleted rows, which suggested errors from casts of its entries. None occurred.
- `sum` of doubles differed from the exactly rounded sum. docs/sql.md allows that.

## Not covered

No counter confirmed which operator a query used: the data was sized from the conditions in the code, and `EXPLAIN` showed the exchange of one
percentile. Compaction and eviction ran only as the writes and the small heap caused them. Statistical aggregates were compared in one query, to
11 digits. Node failures, the accuracy of estimates, and backups were not tested. The scripts were not kept.
