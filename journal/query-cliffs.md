# Text expressions, filters beside a grouping, and range joins

Three shapes of query cost far more than their neighbors. Each change was measured alone, on the build before it and
the build after it: CPU seconds of all processes, 20 million lines in 2 partitions, the median of the last third of 15
to 30 runs on a busy machine. Earlier runs mostly measure the JIT; with eight runs, one change looked 4 times *slower*
and was level.

## A function of several texts
A lookup table served only functions of one text column, so `channel || '-' || status LIKE ...` built a string for
every order. `DictionaryLookupNode` now indexes its table by the codes of all the columns. If they have too many
combinations, the function falls back to lookups with fewer keys, so a conjunction keeps its per-column tables.

| Query | Before | After |
|---|--:|--:|
| `revenue_by_text_expression` (the best of 4 runs before) | 1.23 | 0.20 |
| `GROUP BY channel \|\| '/' \|\| status` (likewise) | 0.93 | 0.07 |

The first is now 8.6 times cheaper than in DuckDB.

## A filter beside a grouping
A subquery correlated on the order aggregated all lines, although the join kept one week. `SemiJoinReducer` already
copied a filtered dimension below an aggregate. It now also copies a filtered parent below a local aggregate or
window, on either side of the join. That copy is an index join, whose filter prunes blocks of the child, so the engine
needed no change. Passing the keys at run time would serve any filter, but needs the join's other input first.

| Query | Before | After |
|---|--:|--:|
| `dearest_line_last_week` | 0.37 | 0.08 |
| `rank()` by order, joined to one month | 0.36 | 0.08 |
| `basket_size`, one month | 0.11 | 0.06 |
| Spend of the customers who signed up in one quarter | 0.12 | 0.14 |

The last gains nothing, probably because the engine already skipped the morsels without such customers. `dearest_line_last_week`
is 1.3 to 2.0 times cheaper than in DuckDB; a third of it is the coordinator's fixed cost.

## Range joins
A join to 50 price bands tested 50 pairs a line. `RangeIndex` sorts the right rows of each key by their lower bound and
keeps the running maximum of their upper bound, which also suits overlapping ranges. The join condition still decides,
so the index only has to return a superset, and compares all numbers as doubles.

| Version | 50 price bands, all lines | 156 weeks, all orders |
|---|--:|--:|
| Every pair | 3.23 | 1.86 |
| Two binary searches a row | 1.52 | 0.39 |
| The same, all rows of a chunk one step at a time | 1.73 | 0.37 |
| **One search, then a walk back over the candidates** | 0.97 | 0.29 |

I expected the stepwise search to overlap its loads, and it gained nothing. One very wide range makes every later row a
candidate; an interval tree would not have that weakness, and was not built.
