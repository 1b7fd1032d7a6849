# A query is refused if its planning outlasts the deadline

**This bug is open.**

- **Found by** a model, reviewing the limits of P3.
- **Symptom.** A join of 180 tables fails with 53000 under a deadline of 50 ms, on a healthy cluster.
- **Cause.** No partition can be asked before there is a plan, and no sample shortens planning. [No system can meet](k9-short-deadlines.md#what-no-system-can-meet) every such deadline; the error at least arrives in time.
- **Why no system meets every such deadline.** An answer depends on the whole statement, so it takes time at least linear in the text, and a statement can be far longer than any deadline allows to read.
  That does not show that 180 tables need over 50 ms; a faster planner would only move the limit, and was not tried.
- **Test.** `long_planning_is_refused.py`, expected to fail.
