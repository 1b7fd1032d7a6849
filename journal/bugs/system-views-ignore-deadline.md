# System views ignored a short deadline while a process was paused

Found by a model, testing independently: `pg_stat_activity`, `cohash.nodes` and `cohash.node_metrics` took 1 to 2 s under a deadline of 300 ms.

The binder reads a view's rows, which wait for other processes with fixed timeouts. It now reads them on another thread, and passes
[checkpoints](constant-folding-hangs.md) while it waits, so the query fails with `53000` at its deadline. Shorter timeouts were rejected,
since a view would then call a busy node unreachable. The test is the regression script `system_views_ignore_deadline.py`.
