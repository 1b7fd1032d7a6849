# A query is refused if its planning outlasts the deadline

**This bug is open.**

- **Found by** a model, reviewing the limits of P3.
- **Symptom.** A join of 180 tables fails with 53000 under a deadline of 50 ms, on a healthy cluster.
- **Cause.** No partition can be asked before there is a plan, and no sample shortens planning. [No system can meet](k9-short-deadlines.md#what-no-system-can-meet) every such deadline; the error at least arrives in time.
- **Why no system meets every such deadline.** An answer depends on the whole statement, so it takes time at least linear in the text, and a statement can be far longer than any deadline allows to read.
  That does not show that 180 tables need over 50 ms; a faster planner would only move the limit.
- **Measured,** on 4 cores. The script's query takes 4.4 s on a new coordinator: 2.6 s of planning, and 1.2 s more before its fragment is sent. On compiled code, the best of five runs is:

  | Tables | 2 | 22 | 45 | 90 | 180 |
  |---|---|---|---|---|---|
  | Planning, in ms | 4 | 14 | 40 | 134 | 1,171 |
  | Answer, in ms | 15 | 31 | 72 | 236 | 1,838 |

  Two thirds of the profile's samples are in `PropertyDeriver.deriveJoin`, which copies the keys and dependencies of all earlier tables for each join. Half of those are in `addPartitionKeyAlias`.
- **Failed attempt.** `addPartitionKeyAlias` shared one extended set among the keys with equal columns. Beside a running test, 45 tables then took 64 ms and 180 took 2.3 s, or 7 s on a new coordinator, so it was not kept.
  Removing all of `deriveJoin` would leave about 0.6 s on compiled code, 12 times the deadline.
- **Test.** `long_planning_is_refused.py`, expected to fail.
