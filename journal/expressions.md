# Scalar expressions

## Problem
Every line item passes through a filter and some arithmetic, and the CPU target leaves a few
nanoseconds per line for the whole query. The results must still be PostgreSQL's: overflow errors,
exact numerics, and a CASE that does not fail for rows that skip a branch. Every node compiles every
query, so compiling has to cost microseconds, which rules out code generation for small inputs
(large ones [now use it](generated-loops.md)).

## Design
- **One definition, optional kernels.** `engine.expression.scalar` defines each function on boxed
  values. A kernel may decline any batch, which then goes through that definition. The kernels thus
  contain no overflow handling, and the definition doubles as their test oracle.
- **Bounds replace overflow checks.** Interval arithmetic on each vector's min and max proves a batch
  safe. If it cannot, one pass computes the true bounds; only then does the batch go row by row.
- **Errors are per-row values.** The usual way to protect a CASE branch is a selection vector, which
  needs a second form of each kernel and prevents sharing subexpressions between branches. Here every
  node computes all rows, a failed row records its exception, and conditionals discard the ones they
  do not need. Nothing is allocated unless a row fails. It also makes lookup tables safe: an entry
  that no row uses may fail freely. The cost is that a branch selected by one row runs for the batch.
- **Lookup tables instead of calendar and text kernels.** A function of one text column is evaluated
  per dictionary entry, and a function without a kernel of a date or another narrow key per possible
  key. Functions of timestamps are rewritten to functions of the local date. One mechanism covers
  `extract`, `date_trunc`, `to_char`, regular expressions and casts, so no fast calendar arithmetic
  was written. A table is built only after as many rows as it has entries, so a large dictionary
  behind a selective filter costs nothing. Limit: dates that span over 65,536 days within a batch
  (a 9999-12-31 sentinel) are evaluated row by row.
- **Booleans are longs computed from sign bits**, which the JIT can vectorize.
- **Constants** are scalars in integer and numeric arithmetic and in comparisons of long encodings.
  CASE results and floating-point operands use a vector filled once per evaluator; a scalar form of
  those loops was not built.

## Measurements
`ExpressionBenchmark` (engine test sources): thread CPU time per row, 1,024-row batches in cache,
random values, JDK 25, AMD EPYC with AVX-512. Three runs of each version, in simultaneous pairs, on a
busy shared machine; unchanged code varied by a factor of up to 2. Conditions include writing the
selection vector. Compiling took 0.2 to 1.3 µs once the JVM was warm.

| Expression, ns/row | First version (9986f72) | After the changes below (e076a2e) |
|---|---|---|
| `price * (1 - discount)` | 0.26–0.36 | 0.26–0.29 |
| `quantity > 25` | 0.40–0.74 | 0.39–0.80 |
| `quantity > 25 AND quantity < 40` | 0.41–0.84 | 0.42–0.50 |
| `quantity > 25 AND cost < price`, 18% NULL | 2.7–5.9 | 2.0–2.5 |
| `quantity IN` 10 values | 0.77–1.36 | 0.67–0.88 |
| `category LIKE '%y 1%'`, 40 entries | 0.62–1.24 | 0.60–0.74 |
| `CASE WHEN quantity > 25 THEN price ELSE 0 END` | 0.74–1.00 | 0.66–0.76 |
| `coalesce(cost, price)`, 18% NULL | 1.2–2.8 | 1.4–3.2 |
| `extract(month FROM date)` | 0.35–0.42 | 0.35–0.69 |
| `date_trunc('month', timestamptz)`, New York, ascending | 6.5–13.8 | 0.85–1.07 |
| `round(price)` | 0.45–0.79 | 0.44–0.53 |
| `price::float8 / quantity` | 0.80–1.11 | 0.82–0.95 |
| `price / quantity` | 86–114 | 43–47 |

The three changes affect different expressions, so each gain is separate:
1. **A growing date table: 7 to 13 times on `date_trunc`.** The first version built a table for the
   current batch's range, on the guess that sorted data would make that negligible. At 30 days per
   batch it rebuilt every time. The table now covers all keys seen, with a margin of an eighth, so it
   grows geometrically. In exchange the result's bounds are those of the table, not of the batch.
2. **Numeric division on unscaled longs: 2 times.** The kernel finds PostgreSQL's result scale with
   long arithmetic and skips the generic range check. It remains 50 times slower than floating-point
   division: a quotient with 16 fractional digits often exceeds 64 bits and its scale varies by row,
   so it is a `BigDecimal`. A 128-bit vector with a scale per row would be the next step.
3. **NULL flags through an int conversion: about 1.4 times on the nullable AND, nothing on
   `coalesce`.** The guess was that mispredicted branches were the whole cost. Expressions with NULLs
   are still 2 to 4 times slower than similar ones without, probably because loops that mix
   `boolean[]` with `long[]` are not vectorized. Bit masks for NULLs are untried: they would change
   every vector.

Parsing for loads, per value, including the append: 17 to 39 ns for integers, numerics and ISO
dates, 50 to 90 ns for ISO timestamps, 130 to 260 ns for doubles. Other date spellings go through
regular expressions: 600 to 980 ns for `1/31/2024` (2,000 ns in one run before that form was tried
first).

## Rejected: the Vector API for selection (007e3b6)
Writing the selection vector is most of a simple filter's cost. A standalone loop over 1,024 flags,
three alternating runs in fresh JVMs:

| | Warm, ns/row | CPU for the first 1,100 batches |
|---|---|---|
| Branch-free scalar | 0.42–0.66 | 4–5 ms |
| `IntVector.compress` | 0.15–0.21 (0.3 with AVX2, one run) | 166–178 ms |

Until C2 compiles it the Vector API costs 90 to 790 ns per row. The gain repays that after about 500
million filtered rows per JVM: a few queries on a full-size node, but very many on a small one, and
the 170 ms fall on the first queries after a restart, inside their deadline. It becomes the better
choice if nodes warm this kernel before they serve queries and profiles show selection to matter.
Both later held, and selection now uses it: see [engine.md](engine.md).

## Correctness
`ExpressionCompilerTest` compares values, failed rows, bounds and selections of 4,000 seeded random
expressions with the boxed definition, with arbitrary contents in NULL rows and unknown bounds.
`ScalarExpressionTest` compares the definition with 469 results recorded from PostgreSQL 15. Two
differed at first: the SQLSTATE of an overflowing interval literal, which was fixed, and `cbrt(27)`,
for which PostgreSQL's C library gives 3.0000000000000004 and Java 3; that case is now `cbrt(8)`.
Deliberate differences are listed in docs/functions.md.
