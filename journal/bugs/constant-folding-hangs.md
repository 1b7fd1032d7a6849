# Constant folding ignored the deadline and cancel requests

Found by a model, testing independently.

## How it showed

`SELECT repeat('a', 1000000) LIKE '%' || repeat('a_', 100000) || 'b'` had no response after 40 s, 30 s of them after a cancel request.

## Cause

Cancellation was checked between chunks of rows and between the planner's lookups. Scalar functions, the parser and the binder have no
reference to their query, so they checked nothing. A cancel that arrived before the execution was forgotten, and a disconnect was
watched only during it.

## Fix

`Checkpoints` binds a query's check to its thread. `passCheckpoint` runs it about every 5 ms, and otherwise only compares a counter that
a timer advances. It is passed for each token, bound expression, tree traversal step, function call, comparison of boxed values and
parsed or formatted value, and inside the functions whose time is quadratic: `LIKE`, regular expressions, text search, `trim` and
`translate`. Its scopes are parsing, parameter decoding, binding, planning, estimation, execution, `COPY` parsing and HTTP encoding.

The check's error travels as another exception class, because folding, `AND` and `OR` treat an `SqlException` as the error of a value.
It is not thrown inside a class initializer, which would disable the class.

Some 120 generated slow statements, each followed by a thread dump, found what checkpoints cannot stop:

| Input | Time | Now |
|---|---|---|
| `ln(1e-16000)`, and fractional powers of such a base | Over 20 s in big-math | The power of ten is separated first |
| An interval of 150,000 terms | Quadratic | At most 4,096 characters |
| A date template of a million characters | 1.4 s, under a lock of its cache | At most 10,000 characters |
| The hint for a misspelled long name | Quadratic | The edit distance has a threshold |
| [Regular expressions](regex-kills-coordinator.md) | Unbounded | Size limits |

Running the binder on another thread and abandoning it was rejected: it would answer in time, but keep the core.

## Test

The regression script `constant_folding_hangs.py`, `SlowStatementTest` and `CheckpointsTest`.

## Cost

Preparing or describing a query can now fail with `53000`, though not in its first 50 ms. Compiling the largest pattern
still runs to its end, which took up to about 1 s on a busy machine. [Huge numerics](huge-numeric-ignores-deadline.md) have their own account.
