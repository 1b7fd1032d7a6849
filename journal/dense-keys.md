# Dense keys for any dimension

A model did this work.

## Problem
With a million products under sparse 64-bit or text keys, release 0.5.0 took about as much CPU as DuckDB (geometric mean of 17 queries: 1.19).
Every query hashed the dimension again on every node. A probe then compared its stored key after a mispredicted branch, so its cache misses did not overlap: that comparison alone was 40% of a margin by category.
A join of one day's sales to 5 million text keys took 2.1 s, and was never exact.

## Method
The data is [wholesale](../bench/workloads/wholesale), with 20 million lines in one partition. The queries were written for this work, and are not that workload's.
Figures are the nodes' CPU ns per order line without the compiler threads, on 3 vCPUs of a saturated Sapphire Rapids, where an independent cache miss cost 4 to 8 ns. **A difference under 25% is noise.**

## The index
Probes in isolation, in ns, with a Zipf distribution:

| Structure | 1 million keys | 20 million |
|---|--:|--:|
| Linear probing at a load of 1/2, key and ordinal side by side, in passes without branches | 26, 33 | 60, 59 |
| The same at 1/3 | 25, 28 | 31, 43 |
| A perfect hash, key and ordinal side by side | 11, 14 | 33, 32 |
| A perfect hash whose slot is the row's id | 8, 11 | 29, 27 |
| The same without confirming the key | 3, 4 | 8, 9 |

The perfect hash was chosen. Its slots hold ordinals, so all indexes of a table share its columns, and storage can serve a column that is not cached.
The confirmation stays, although a foreign key seems to make it needless: foreign keys are checked at the commit, and a transaction reads its own rows before that.

**A probe still costs far more than a dense key.** So the result of each probe is kept as a join index, at 4 bytes for each stored row. That is most of the gain below,
and it needs memory: 600 million lines take 2.4 GB, and the cache has at most a quarter of the heap. Streams that do not fit are probed.

## Results
The three builds ran alternately, and each figure is the median of three executions. All their answers were equal. The third build is a45fca7d.

| Query | 0.5.0 | Without join indexes | With them |
|---|--:|--:|--:|
| Margin by category | 74 | 35 | 13 |
| Revenue by department and region | 72 | 33 | 12 |
| Cost by the supplier's country | 70 | 34 | 14 |
| By a band of the list price and the launch year | 90 | 39 | 12 |
| A left join | 54 | 27 | 6.6 |
| One department, by month | 23 | 22 | 5.1 |
| `LIKE` on the name | 31 | 26 | 5.9 |
| One week | 6.7 | 1.3 | 0.7 |
| Quotes by the status of their listing (text primary key) | 66 | 27 | 2.9 |
| Quotes by department (text column that is no key) | 66 | 25 | 2.8 |
| Top brands, of 30,000 | 68 | 35 | 14 |
| Top products by id and name | 366 | 123 | 103 |
| Top products by SKU and name | 451 | 193 | 184 |
| Top products, without the join | 86 | 54 | 57 |
| Top quoted SKUs, without the join | 67 | 56 | 58 |
| Distinct products by department | 198 | 125 | 97 |
| One department by product and month | 29 | 37 | 16 |

In seven more executions, the last query took 32 and 34 in the first two columns. The join to 5 million text keys takes 0.11 s and is exact; its first execution takes 2.0 s.
With 20 million keys it takes 0.14 s, after two executions that missed the deadline while they built the index.
With `-XX:UseAVX=2`, one round of `bench depth` on the 17 queries gave a geometric mean of 4.4, with all answers right. The top products by SKU (0.6) and the top quoted SKUs (0.5) remain slower than in DuckDB.
TPC-H at scale factor 1.5 is unchanged (0.99), and so are the lookups of the pricing mix, whose 100,000 products are dense. Its margin by category and region was 13 to 16% slower in two runs; a gather now costs 0.05 ns more, for NULL.

The smaller changes were timed before and after, not alternately:

| Change | Query | Before | After |
|---|---|--:|--:|
| A sum measures its values when their declared bounds would force checked additions | Margin by category | 20 | 14 |
| Groups keep the codes of a dimension's text; strings are interned in batches | Top brands | 25 | 16 |
| Stored keys are compared in loops without branches | Top products, without the join: **unclear** | 54 | 48 |
| Groups keep the ordinal of a sparse key | One department by product and month: **none** | 14 to 20 | 16 |
| Pilots are loaded in a loop of their own (alternated) | A left join without join indexes | 21.6 | 19.9 |

## The cache
| Decision | Alternative, and why not |
|---|---|
| Entries are keyed by the identity of stored streams | A content id changes with every batch to any replicated table, and stays the same when compaction renumbers the rows. A table's snapshot was the first key, but a patch of one price then discarded everything. |
| A reservation evicts entries even while queries use them | Pinned entries would make other queries wait or fail for memory that nobody needs. |
| A build is a sequence of steps that any query runs | One builder loses its work at its deadline, so a large index would never exist. It could also hold the lock while it waits for a core. |
| Ordinals stay on the node | Ranks in key order are the same on all nodes, but nothing that crosses the network can use them yet. |

## Wrong guesses
- I expected a prefetch of the stored keys to remove their misses. The comparison stayed at 16% of the query, and only moving it out of the loop with the branches helped.
- I expected codes to make groupings by product cheap. The scan and its grouping are now 19% of the top products by id and name. The rest buffers, splits, encodes and merges the groups of 32 sampling units, each with its text.
- The seeded test found that the fallback to a hash table took a group for a row, if a unique column had several NULLs.

## Not done
- A batch that inserts or deletes one row rebuilds the table's index, and its join indexes. An index of the large leading segments, with a small one for the rest, would avoid that.
- Join indexes belong in storage, where they would survive a restart and need no heap.
- A grouping by a foreign key without the join hashes that key, since the fragment does not describe the referenced table.
- A join of a large grouping to the dimension, as in a top list that fetches names last, gathers the whole dimension to the coordinator.
- Text of many distinct values is copied for each row, at about 35 ns, so a filter on it is slower than in DuckDB.
