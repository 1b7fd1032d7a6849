# The planner

## Own rules, and no Calcite

The starting design named Calcite. It was not built, so this comparison rests on an earlier trial of
Calcite 1.42 alone: a warm plan took 2.5 ms and the first 1.7 s, its constant folding disagreed with
PostgreSQL (`cast(1.99 as int)` is 1), and both of its decorrelators had open wrong-result reports.
What this system needs from a planner is mostly not in Calcite anyway: locality derived from foreign
keys, and the NULL parent key.

The planner here is a fixed list of whole-plan rules over the plan tree that the engine runs.
Constants are folded by the engine's own evaluator, so folding cannot disagree with execution. Over
the 241 retail queries of the SQL test files, warm planning takes 0.32 ms at the median, 0.9 ms at the
90th percentile and 2.9 ms at most (one thread of a busy AMD EPYC). It was 0.18 ms before the rules
for NULL tests, repeated subplans and aliases. There is no cost-based search: keys determine the shape
of a join tree, and coarse estimates only break ties.

Very large queries plan slowly, and planning does not watch the deadline: in a new JVM, a join of 180
tables took 3.1 s, 180 scalar subqueries 1.5 s and an `OR` of 18,000 terms 1.1 s. Ten nested `NOT IN`s
over nullable keys took 2.2 s, because each level copies the one below it.

## A relation has a local part and a global part

Two cases break the rule that "an operator on a hierarchy key runs in the partition":

- Guest orders have a NULL customer and are in every partition, so one group of `GROUP BY
  customer_id` is not local.
- `products LEFT JOIN line_items` has matched rows, which are local, and unmatched rows, which no
  single partition can know.

| Option | Assessment |
|---|---|
| Gather all groups when the key is nullable | Right, but sends one row per customer. Not built. |
| Store all NULL-key rows in one partition | Makes the plan trivial and that partition the heaviest of all, since a tenth of the orders are guests'. Not built. |
| Emit the global rows in partition 0 only | Keeps one plan, but the estimator would scale them. Not built. |
| Carry both parts through every operator (`SplitPlan`) | Chosen. |

Filters and projections apply to both parts, a join distributes over their union, and an aggregate
runs in two phases. The same mechanism then gives `FULL JOIN` with a replicated table and `UNION ALL`
of partitioned and replicated rows. The global part records which columns are NULL in it, so a later
join on that key or a filter drops it without a scan.

The price is a second scan. Counting the customers above a spend threshold takes 237 ms of CPU with the
guest group and 137 ms without (setup below). So the planner tries hard to prove that the group is not
needed: from the manifest's NULL counts, and from `IS NOT NULL` inferred at every join above it. One
scan that routes the NULL group past the operators above it would need a fragment with two consumers,
and has not been tried.

## Decorrelation

One general algorithm (Neumann and Kemper, "Unnesting Arbitrary Queries") and no list of patterns, since
the known faults of pattern-based decorrelators are all at the seams between patterns. An outer
variable is bound to the inner expression that a filter equates it with; otherwise the subquery joins
the distinct outer values. Two details matter here and not on one machine:

- If any variable needs the domain, the domain holds *all* correlated variables. For "earlier orders of
  the same customer", a domain of dates alone would be a global cross join, whereas (customer, date)
  joins inside the partition.
- `NOT IN` is an anti join, which is local on a hierarchy key, and a separate count of NULL
  candidates, which is global. The count is omitted where neither side can be NULL.

A scalar subquery's cardinality error is raised above the join, per outer row. Raising it in the
aggregate would fail for duplicates that no outer row reads.

## A subplan that is evaluated twice gives two results

Domains, `NOT IN` and outer joins copy subplans, and the binder copies a CTE for each use. I assumed
that a copy has the same rows as its original. It does not: a floating-point sum depends on the order
in which nodes answer, and so does the choice among ties under `LIMIT`. A join between the copies then
loses rows, in an answer labeled exact. Over 30,000 random queries had not shown it, because the generator
avoids ties and inexact sums so that it can compare results. Reading the plans did, and each of the
four queries that `RepeatedSubplanTest` first had was wrong within 15 runs on four nodes.

| Option | Assessment |
|---|---|
| Tie-breaking sort keys, and reproducible sums carried as two doubles | Slows every float sum, and changes the engine and each level of moments. Not built. |
| Plans as a DAG | Every rule and the whole estimator assume a tree. Not built. |
| Keep the copies identical, and run equal fragments once | Chosen. |

`RepeatedSubplans` finds subplans that are equal up to variable ids and puts a barrier above each, so
that no rule specializes one of them. `DeduplicatingRunner` then gives equal fragments one result. A
CTE that aggregates is scanned once as a side effect; the cost is that filters no longer move into it,
as with a materialized CTE in PostgreSQL.

A repeated subplan that stays inside the partitions is still evaluated twice there: in two rounds on two
replicas, whose row order differs after compaction, or by parallel workers, which take morsels in any
order. Loading the same rows in reverse changed a per-key float sum, an `array_agg` and the row that
`row_number() = 1` picks. On 20 million lines, a self-join of a per-customer float sum found about 177,000
customers whose two sums differed, in each of three runs, and none after the fix. Sharing one result would need every round pinned to one replica, which defeats
hedging. So `ReproducibleOperators` makes such copies independent of row order: a sort by all columns
breaks the ties of a window or an `array_agg`, and a float sum is kept exactly and rounded once. Sorting
would have fixed the sum too, but it buffers every row where the exact sum needs 16 bytes per group.

Barriers proved too weak for ties, and `TieBreaker` and `FloatingPointSums` replaced `ReproducibleOperators`
([bugs/window-total-ties.md](bugs/window-total-ties.md)).

## Each rule's own gain

CPU milliseconds of a whole query, with one rule switched off and on alternately, five runs each after
five to warm up: median (range). 8 million generated retail lines in 16 partitions on two nodes, all in
one JVM, on an AMD EPYC that other work kept busy. About 25 ms of each figure is fixed cost.

| Rule | Query | Off | On |
|---|---|---|---|
| Round a quotient to the column's scale | lines above the global average | 1,091 (1,017 to 1,368) | 93 (89 to 99) |
| Window as a join | lines at their product's maximum | 1,925 (1,776 to 2,439) | 250 (231 to 309) |
| Semi-join reduction | above the product's average, for dear products | 521 (481 to 535) | 123 (113 to 130) |
| Rank limit in the partition | top 3 lines per store | 707 (679 to 724) | 293 (271 to 322) |
| Join order | four tables, written from the root down | 1,242 (958 to 1,635) | 664 (494 to 1,035) |
| Date function as a range | one month, by `date_trunc` | 102 (97 to 108) | 47 (44 to 50) |
| Outer join from a dimension in one scan | every category with its revenue | 155 (151 to 159) | 77 (69 to 85) |
| Expression pushdown | `LIKE` and a margin on products | 170 (169 to 171) | 99 (93 to 110) |
| Expression pushdown | revenue by `date_trunc('month', ...)` | 126 (119 to 134) | 140 (120 to 158) |
| Drop dependent group keys | per-order totals with three order columns | 170 (148 to 177) | 131 (118 to 138) |
| Join elimination | a sum over lines joined to orders and products | 69 (63 to 79) | 54 (41 to 56) |

Wrong guesses:

- The month of an order was the example for expression pushdown, and it gains nothing there.
- The largest gain was not planned at all. `amount > (SELECT avg(amount) ...)` compared a scaled long
  with a quotient of unbounded scale, as BigDecimals, for every row. `x > t` equals `x > floor(t)` at
  the scale of `x`, and that is computed once.
- I expected to need a semi-join reduction from a filtered parent into a per-order aggregate. Written by
  hand it was slower (54 ms against 45), because the engine already skips the children of morsels
  without a selected parent. It was not added, and for the same reason neither was eager aggregation
  below a hierarchy join, which costs the engine only an index lookup per row.
