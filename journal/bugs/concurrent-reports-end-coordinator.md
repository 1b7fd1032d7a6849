# Ordinary concurrent reports ended the coordinator

- **Found by** a model, testing a fix.
- **Symptom.** 14 clients that repeat a broadcast self-join, list aggregates and listings ended a coordinator of 1 GiB in 2 of 2 runs.
- **Cause and fix.** Each attempt copied a broadcast of 20 MB on the event loop; see [large-plans-end-coordinator.md](large-plans-end-coordinator.md).
- **Tests.** `HeavyQueryTest`. The script depends on timing, and passed its one run after the fix, in which 42 of 55 queries got `54000`.
