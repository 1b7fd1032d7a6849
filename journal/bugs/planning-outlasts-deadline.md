# A query is refused if its planning outlasts the deadline

**This bug is open.**

- **Found by** a model, reviewing the limits of P3.
- **Symptom.** A join of 180 tables fails with 53000 under a deadline of 50 ms, on a healthy cluster.
- **Cause.** No partition can be asked before there is a plan, and no sample shortens planning. [No system can meet](k9-short-deadlines.md#what-no-system-can-meet) every such deadline; the error at least arrives in time.
