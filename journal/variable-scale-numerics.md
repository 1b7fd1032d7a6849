# Quotients and logarithms of numerics

## The problem
Price ratios and elasticities are the analysts' central questions, and they were the slowest queries of the mix.
PostgreSQL chooses the scale of a quotient or logarithm from its operands' values, and a quotient has up to 20 digits,
so each result was a `BigDecimal`, and so was everything computed from it. `ln` took 50 µs a row.

Returning doubles, as DuckDB does, changes the digits of the answer, so it was not an option.

## Design
- **Three longs a row, aligned at the point** (`SplitDecimals`): the integer part and two limbs of 12 digits. Rows
  of different scales then add and compare without conversion, and the scale is only carried along. A 128-bit binary
  integer would have needed 128-bit divisions to round and to box.
- **No new kind of vector.** An `ObjectVector` may hold an unboxed form, and boxes it when a consumer without a kernel
  asks. Joins, sorts and codecs did not change. A batch with a value that does not fit takes the old path whole.
- **Products are not computed.** `stddev` sums squares; `SplitSums` adds the nine limb products to 128-bit coefficients.
- **Division has no integer division.** A floating-point estimate of each limb is off by at most 1, and its remainder is
  right modulo 2^64.
- **`ln` in double-double arithmetic**, with an error below 2e-24. A row whose last digit that error could change goes
  to big-math, so results are correctly rounded.

## Kernels alone
Thread CPU time in ns a row, batches of 4,096 prices, best of 12, on a busy AMD EPYC:

| Kernel | Boxed | First version (3caacd6) | Now | Change |
|---|--:|--:|--:|---|
| Division | 45, before its consumers | 47 | 23 | One loop per step. A row's steps form one long dependency chain, which the processor could not overlap |
| `ln` | 50,000 | 121 | 20 to 32 | FMA by hand. Commons Numbers' `DD` splits each product instead, and now builds only the tables |
| To double | | 49 | 5 | The same |
| Sum; sum of squares | | 5; 13 | 5; 13 | |

I had expected the first division kernel to be several times faster than the boxed one. It was not: the gain came
from its consumers. A lookup table by price also lost its gain at first, because its margin reached 0, and one row
outside the domain of `ln` sent the whole table through the boxed path.

## Queries
CPU seconds of all processes; 20 million lines in 2 partitions on 2 nodes; three alternating rounds on a busy machine.
Rows marked * ran once on `bd0cb08`, early in the life of its processes.

| Query | `bd0cb08` | Now |
|---|--:|--:|
| `avg(1 - unit_price / list_price)` by category | 8.2, 8.3, 8.8 | 1.1, 1.4, 1.5 |
| `round(unit_price / list_price, 1)` as a group key | 7.2, 6.2, 9.1 | 1.0, 0.6, 1.1 |
| `WHERE unit_price / list_price < 0.9` | 4.6, 4.0, 5.3 | 1.0, 1.2, 1.2 |
| `stddev(unit_price / list_price)`, one quarter | 0.84, 0.80, 0.97 | 0.25, 0.28, 0.21 |
| `regr_slope` of two floats * | 14.6 | 1.3, 1.6, 1.0 |
| `avg(ln(amount))`, one month * | 49 | 0.07, 0.09, 0.11 |
| `line_price_spread` * | 115 | 0.31, 0.43, 0.40 |
| `category_elasticity` * | 53 | 1.1, 1.4, 3.4 |

The gain of `regr_slope` is that of the exact sums alone ([postgres-edge-values.md](postgres-edge-values.md)): it was 1.6
before any of these kernels.

`bin/cohash bench depth --lines 20000000 --batches 10 --warm-up 15` gives ratios to DuckDB, which computes in doubles, of
1.0 for `line_price_spread` and 0.5 for `category_elasticity`. Both miss the target of 1.5. The latter spends most of its
time on hashing and merging its product-month groups, and 10 to 14 s on its first run in new processes.

## Not done
[operators.md](operators.md) has later changes to these kernels.
`sqrt`, `exp`, `log` and `power` of numerics, and a quotient of quotients, are still boxed. So
are the exact sums of floats over *estimated* rows: `category_elasticity` on a 50% sample takes 7.7 s.
