# A numeric function kept every node's cores busy after its query had ended

Found by a model, testing independently.

`SELECT max(exp(amount))` over numerics up to 5,000 failed with `53000`, and the nodes still used 5.9 of 6 cores a minute later. A chunk
of 8,192 rows took minutes and had no checkpoint. The scheduler took such a worker for blocked and started another.

Each call of a function now passes a [checkpoint](constant-folding-hangs.md), where the worker also yields its core. The tests are the
regression script `numeric_function_outlives_query.py` and `SlowStatementTest`. It costs a few nanoseconds for each boxed call.
