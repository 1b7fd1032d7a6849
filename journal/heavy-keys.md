# Heavy keys

## The problem

A customer with 3% of the orders makes one of 4,000 partitions 120 times the mean. That partition is
always late, and 95% of the 5% samples know of its rows only what the manifest says. Spreading those
rows breaks the rule on which every local plan rests: that all rows of a root key are in one partition.

## Where the root row is

An order needs its customer in its own partition, for the join index and for joins.

| Option | Assessment |
|---|---|
| Store further orders without a parent, and broadcast the customer | Storage derives a child's parent key from the join index, so the format and the engine would change. The broadcast needs the home partition, which a sample usually lacks. |
| Hidden tables for the rows of split keys | Every key check, upsert and schema change would span two tables. |
| Copies marked in the segments, where children are | The starting design. It needs a format change, a scan mode, and a record of which partitions have a copy. |
| An ordinary copy in every partition, and one in the manifest | Chosen; the others were not built. |

Each partition stays a consistent database, so storage, the engine, compaction and repair did not change,
and a cascading delete is the same delete sent to every partition. A scan of the root table is
`key NOT IN (split keys)` in the partitions plus constant rows from the manifest. That counts each row once, at
the query's load version, whichever partitions answer. A join from a child reads the copies and keeps its plan.
The price: splitting, updating or deleting such a root row writes to all partitions.

## Planning

The derived properties are conservative: the root key of a table with split keys determines a partition
only below a filter that rejects them. The planner and the estimator both read these properties, so a
missed rewrite gathers too many rows or widens an interval, but does not give a wrong answer.

A group, window or join on the root key is planned twice, for regular keys and for split or NULL keys, with
the filters moved down to the scans. The first copy is the usual local plan; the second uses the rules that
already existed for NULL keys. Rules before distribution ignore split keys, so the join order is the same. A query
is first distributed as if no key were split, so that whether it is refused (0A000) does not depend on the data.

`count(DISTINCT customer_id)` became two filtered counts. Otherwise every customer would travel to the
coordinator, and the estimate would be that of an arbitrary distinct count.

## Detection

The threshold is half of a partition's mean row count in a child table, and at least 500 rows; a table under 10,000 rows
is never split. The first guess, three quarters and 1,000, left the largest partition at 2.1 times the mean, since keys
just below the threshold share partitions. A Boyer-Moore vote in 65,536 hash buckets finds a batch's frequent
keys in fixed memory. Counters in the metadata would have had to be merged between concurrent batches;
instead the manifest's bound of the largest family rules out nearly all keys, and the home partition counts the
stored rows of at most 16 others. The batch that crosses the threshold is already spread. Stored rows never move, so
a child of a split key is in one of two partitions.

No new protocol was needed for races. A batch that changes the split rows declares a write of those root keys
and of one reserved key, so it conflicts with an upsert of the same row and with any other such batch.

## What failed

Exact answers matched DuckDB from the first run. Intervals did not: those of a self-join on the customer covered
in 0 of 5 samples. The bounds of a join in the partitions allowed each row one unseen match in a broadcast. That is right for a
unique key, but the gathered orders of a split key are not unique and mostly unseen. Such a join now has no upper bound.

## Measurements

With splitting forced on, 6,900 random queries returned the same exact answers as DuckDB. One of those that also ran on a sample, a
six-table join, failed there with 54000. The 36 pricing queries equal DuckDB on data with five heavy keys.

Generated retail data, 20 million lines in 4 batches, 4,000 partitions, in-process cluster:

| Data | Split keys | Largest partition / mean | The same with the first threshold |
|---|---|---|---|
| Five keys with 3% each | 30 | 1.85 | 2.11 |
| Default | 44 | 1.77 | 2.27 |

The default data splits keys too, because its customers follow a Zipf distribution. At 5% of the partitions, the
intervals with the five keys were 0.99 times as wide as without them for the median pricing query, and 1.27 times for the
worst (three samples a query, too few to judge coverage). The cost of detection in a load was not measured separately.

## What remains

- Only a root whose primary key is its hash key and one integer or text column is split, by at most 100 keys.
- Only direct children are counted: a customer with few but enormous orders is not detected.
- A key stays split until its row is deleted.
- Pairs of rows of one split key could be scaled by the squared sampling ratio; they are only bounded from below.
- `count(DISTINCT order_id)` over `customers LEFT JOIN orders` sends the values to the coordinator, and
  its interval is wide: a relative half-width of 7.2 against 0.41 without heavy keys (2 million lines, 10 of 200 partitions).
  An average over `lag` by customer has 8.1 against 1.1.

## Split keys as their own stratum

A few split customers made whole answers unbounded. I had assumed one cause, the row-by-row bounds of a union. There were five.
Median half-widths are for 200,000 lines with five keys of 3% each, in 400 partitions; the changes were measured together.

| Query | Level | Before | Cause | Change | After |
|---|---:|---:|---|---|---:|
| `EXISTS` and `NOT EXISTS` | 50% | open | The planner did not know that the split rows are unique, so an unseen match could repeat without limit | Small constant relations have keys | 12% |
| Distinct customers of an outer join | 99.7% | 18% | The alias of the key was not known to be mergeable, so every customer went to the coordinator | Variables that confine a row to a partition share its root key | 0.8% |
| Mean orders per customer, outer join | 50% | 720% | Any number of split groups could be unseen | No more groups than listed keys | 49% |
| Cohorts | 50% | 190% | Both branches were one fragment, so the regular one ran in the second round with uncertain keys | A fragment per stratum | 63% |
| Orders with an earlier one | 99.7% | 5.7% | Guest orders were allowed to match unseen rows | A NULL key matches nothing | 0.3% |

Most of the remaining width at 50% was the first-level allowance of the regular stratum, which I found only by running each stratum alone.
A `lag` of the sort key now lies between the seen neighbor and the row itself, and a filter on a row number leaves at most that many rows per key.

An existence test with unseen right rows used to join all pairs and rank them. It is now a semi join and an anti join. The rank prefilter of
a split key sorted a whole partition's rows (455 MB for 3.75 million orders), and now runs by bucket.

Still open:

- Any other window over a split key sends its rows to one coordinator: 7.5 million orders took 5 s. Their order interleaves all
  partitions, so no node can compute a part of it, and at a billion lines such queries all missed their deadline. A first round now counts the rows,
  and if they are too many, a hash of the row key selects 50,000. That is narrow for a `lag` of the sort key. For any other column it is
  in time but useless. Sampling whole window partitions, such as (customer, product), would give true neighbors; it was not built.
- A count of pairs within a split key has no upper bound. Scaling by the square of the ratio would need the number of pairs per row, which nothing measures.
