# Differential testing of SQL

## The problem

A distributed plan can be wrong in ways that still look plausible: a group returned once per
partition, an unmatched row counted 4,000 times. Hand-written cases cover the faults that someone has
thought of, so three references are used: PostgreSQL for 200 written queries and their result types,
the TPC-H answers, and DuckDB for generated queries.

DuckDB is the reference of the generator because it runs inside the test's JVM, so CI needs no server.
It costs some expressiveness: the generator never compares or groups on a quotient, keeps doubles to
multiples of 1/4, and orders a top-N by all columns. That hid one real fault
([planner.md](planner.md), on subplans that are evaluated twice).

The generator joins partitioned rows only on hierarchy keys, but correlates subqueries on anything. A
refusal therefore counts as a failure, and most findings were refusals. The tables are small and skewed,
with NULL in every kind of key, so that empty groups and unmatched rows are the usual case.

## Findings

| Fault | Found by |
|---|---|
| The binder looked up a qualified `GROUP BY` column without its qualifier | Written and generated queries |
| An outer join stayed outer below an inner join on its optional side, and the join order then found no local key | Refusals, 1 in 130 queries |
| The same below a window that was later removed or became a join | Refusals |
| A union lost its partition key if one branch had two equal columns | A refusal |
| A join on a column that is always NULL was taken for a join off the keys | Refusals |
| Dropping a dependent group key defined its variable twice, and the estimator recursed without end | The run on a sample |
| The estimator took a `count(*)` for an extreme and failed | The run on a sample |
| `repeat()` over one batch exhausted the heap of every node before an operator charged it | `OversizedQueryTest` |

The run on a sample checks only that an answer arrives with its label. It is cheap, and reaches plan
shapes that the coverage tests do not.

## The long run

At commit `ca68ecf`, from seed 100,000 with data seed 3: 33,400 queries each on the retail and sparse
schemas and 10,136 on the composite one, 76,936 in all. The composite run was planned as long as the
others, but an internal error left DuckDB unusable; the test now opens it again after any error.

| Outcome | Queries |
|---|---|
| Different from DuckDB; PostgreSQL 15 agrees with Cohash | 6 |
| Refused (the join on an always-NULL column; fixed since) | 1 |
| Wrong according to PostgreSQL | 0 |
| Skipped, because DuckDB raised an error | 10 |

DuckDB 2.0's six wrong results are all in queries with `EXISTS` or `NOT IN`.
I had taken the reference for infallible, and `random.referenceUrl` was added to settle these.

A second run at `5d3a029`, from seed 200,000, compared 4,800 queries on each of the five schemas, two of them
after upserts and deletes, in 11 minutes. None of its 24,000 results differed, which brings the total to
100,936. [heavy-keys.md](heavy-keys.md) has the run with splitting forced on.

## Statements written from the source

The generator writes only what its author thought of, and nothing about sessions, views or row order. So the
front end and the planner were read for their assumptions, and 240 statements aimed at those ran on
PostgreSQL 15 and on a cluster. They found wrong answers, labeled exact, that 100,936 generated queries had not.
`postgres_semantics.test` has the cases.

| Fault | Cause |
|---|---|
| `SET TIME ZONE -8` was 8 hours east; `CET` had no daylight saving time | One parser served the setting, `AT TIME ZONE` and timestamp input, which PostgreSQL reads in three ways |
| A view with a `timestamptz` literal gave each reader other rows | A view is stored as text, and was bound with the reader's settings |
| A constant in `ROLLUP` was not NULL in the grand total | The select item was bound as a constant, not as a group key |
| `row_number() OVER ()` and a correlated `array_agg` ignored a sorted subquery | The planner removed a sort that SQL does not oblige it to keep |
| `interval '1:30.5'` was hours and minutes; `'3'::interval day` was 3 seconds | A rule of PostgreSQL's input was missing; `day` parsed as an alias |

The first fix for row order kept the sort in the plan (commits `7c7e394` and `061a563`). That was right for exact
answers and wrong for approximate ones: the estimator saw a window without an order, and gave the row numbers of
rows sorted by *estimates* an interval of zero width. `OrderInheritance` now copies the sort keys into the window or
aggregate, so every later stage sees the dependency, and the two special cases are gone.
