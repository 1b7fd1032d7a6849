# The SQL front end

## Problem
Analysts and their tools send PostgreSQL. The front end must read it with PostgreSQL's meaning: a
wrong precedence or coercion is a wrong answer that is labeled exact. It must also accept the
catalog queries of psql and pgjdbc, and Cohash's own `DISTRIBUTED` and `COLOCATE WITH` clauses. The
starting design named Apache Calcite for parsing and validation.

## Parsers measured
Two corpora: 52 one-line cases of the dialect (casts, intervals, keyword aliases, string forms,
parameters, aggregates, frames, utility statements, the two distribution clauses), and the 59
distinct queries that a PostgreSQL 15 server logged while psql 15 and pgjdbc 42.7.15 inspected a
schema. Times are for one 350-character join query, in one run on a busy 32-core machine, so only
their magnitude counts.

| Parser | Dialect | Catalog | Wrong precedence | First parse | Warm |
|---|---|---|---|---|---|
| JSqlParser 5.4 | 41 | 42 | `a \|\| b + 1`, `2 * 3 ^ 2` | 199 ms | 529 µs |
| Calcite 1.42.0 Babel | 26 | 35 | the same, and `1 + '2'::int * 3` | 482 ms | 921 µs |
| Druid 1.2.28 | 30 | 40 | not examined | 514 ms | 37 µs |
| Trino 484 | 20 | 14 | none in what it parses | 548 ms | 363 µs |
| ShardingSphere 5.5.2 | 45 | 57 | `1 + 2 * 3` is `(1 + 2) * 3` | 898 ms | 71 µs |
| Own ANTLR 4 grammar | 49 | 59 | none | 334 ms | 141 µs |

JSqlParser and Babel fail the first query of psql's `\d t`. ShardingSphere's grammar is a port of
PostgreSQL's and looked like the obvious choice, but it serves a proxy that never evaluates the
tree, and it did not finish 30 nested scalar subqueries in 3 s. A search found no JVM binding of
libpg_query. The three cases that the own grammar declines are `overlay(... placing ...)`, an empty
select list, and REPEATABLE READ, which Cohash refuses on purpose.

The best use of a library would have been JSqlParser behind a token adapter, with a second grammar
for DDL and utility statements, tree rotations to repair `||` and `^`, and a check that none of its
many clauses from other dialects was set. That is more code than a grammar of about 250 lines, and
`a = b IS NULL` would still not parse. It was not built. **Departure from the starting design:** Cohash has
its own grammar, compiled by ANTLR, and no Calcite.

The grammar holds only what the binder implements, so no clause can be parsed and then ignored. The
cost is that PostgreSQL syntax outside it first looks like a syntax error; `SyntaxErrors` turns the
known cases into 0A000 by the word at which parsing stopped.

Prediction uses SLL only. 30 levels of each of 19 nesting patterns parse in at most 57 ms, or hit a
limit. ANTLR's shared prediction cache never shrinks, so it is replaced at 20,000 states.

## Binder
Calcite's validator was ruled out beforehand: its integer `avg`, overflow, cast rounding and string
padding differ from PostgreSQL's. The binder implements PostgreSQL's rules directly: untyped
literals, the overload resolution of the manual, and functional dependency on a primary key.

**Numerics keep a fixed scale.** The engine holds a fixed-scale numeric as a long and any other as
a `BigDecimal`. Literals, parameters and `x::numeric` therefore get the scale of their value or
operand. PostgreSQL lets each branch of a CASE keep its own scale, which would put
`sum(CASE WHEN ... THEN amount ELSE 0 END)` on the slow path. Cohash takes the largest scale: the
values are equal, and only trailing zeros differ.

**Aggregates are lowered to SUM, COUNT, MIN and MAX**, so that merging and estimation know few
functions. Variance as `n·Σx² − (Σx)²` cancels in floating point: squares near 10¹⁸ are 128 apart as
doubles, and the variance of 10⁹ + {1, 2, 3, 6} is 4.67. A constant column would also get a tiny
variance instead of 0, and so a huge `regr_slope` instead of NULL. The sums are therefore exact
numerics. Integers and numerics, also under a cast to double, stay on the long path; true floats
are converted row by row, which is correct and slow. Splitting a float into an exact integer part
and a remainder was considered and dropped, because it fails for values such as 0.3 + 10⁻⁹·k.
`variance(DISTINCT x)` cannot use `sum(DISTINCT x²)`, which merges 2 and −2; it sums the positive
and the negative values separately.

**No new plan nodes.** INTERSECT and EXCEPT are semi-joins and anti-joins, DISTINCT ON is
`row_number`, and `unnest` is a join with a list of positions. The grand total of ROLLUP must exist
for an empty input: an outer join from the list of grouping sets supplies it, where a separate
global aggregate would scan twice.

**Views** are stored as text and bound at each use. The first design kept only the column names,
which is wrong for `SELECT * FROM a, b` once `a` gains a column: the positions shift. A view now
records how many columns each of its tables had.

**Limits.** Nesting and token counts are not enough. BETWEEN, NULLIF, simple CASE and chained WITH
queries each use an operand twice, so 40 levels of a short text expand to 2⁴⁰ nodes. The parser and
the binder count the nodes that they build; 30 nested NULLIFs were refused in 0.8 s.

## System catalogs
pg_catalog and information_schema are rows computed from the catalog and run by the ordinary engine,
not answers to recognized query texts, which change with every client release. Functions such as
`format_type` become lookups in array literals.

`regclass` and similar types exist only in the binder, as engine types with a marker in the
precision. Wrong guess: that the engine would ignore the marker. It computed 10⁻⁴ as a digit limit,
and `\d t` failed. The markers are now erased from the finished plan.

Savepoints were first refused, since a transaction is one load batch. SQLAlchemy 2 with psycopg 3
then could not connect: its first type lookup runs under a savepoint. A savepoint that precedes every
write needs no partial rollback of the batch, so those are supported. [clients.md](clients.md) extends that.

## Comparison with PostgreSQL
A corpus of about 270 statements, many with a dozen or more expressions, ran on PostgreSQL 15 and on
a cluster, comparing column names, type ids, the text of every value, and SQLSTATEs. Besides
deliberate refusals and extensions, it found that `extract(hour FROM date)` was accepted, three
result types that differed between string kinds, and missing bit operators. The corpus is now
`system-tests/src/test/resources/sql/dialect.test`. It missed that a qualified GROUP BY key was
looked up unqualified, which the random query generator found.

Random expressions without protective parentheses test precedence and coercion together. The first
6,000 found one wrong value (`nullif` widened a real) and that `a < b < c` was accepted. Of 10,000
new ones after the fix, 9,395 had the same name, type and value (to 12 digits), and 434 the same
SQLSTATE. The other 171 are errors in PostgreSQL: 85 chain `IS` predicates, which Cohash accepts
from left to right, and 86 fail with another code.
