# A maximum of NaN was outside its interval

Found by a model, testing independently.

With one NaN in a column, `max` was `NaN [0.50, 1.50]`. The estimator marks NULL with NaN, so it took the group for one without a value.
It now tells them apart, and the upper bound is open.

The manifest records NaN as infinity, which negation turns into a lower bound although NaN stays above every number. So an expression
over a column that may hold either is bounded without that column's range, and a total or extreme that may be NaN is open on both sides.

Tests: `nan_maximum_interval.py` and `CertainClaimTest`. Only columns that hold or held a NaN or an infinity get wider intervals.
