# Concurrent large plans ended the coordinator

- **Found by** a model, testing a fix.
- **Symptom.** 16 concurrent queries whose constants fold to 28 MB ended a coordinator of 1 GiB in 3 of 5 runs.
- **Cause.** Each attempt and retransmission encoded the whole plan on the event loop, uncharged, and a failed allocation there ended the process.
- **Fix.** Fragments are charged, and a message that does not fit the heap is dropped instead (9d29a4a0). A backup sample sends at most 16 MiB of copies.
- **Tests.** `HeavyQueryTest`. The script depends on timing, and passed its one run after the fix; since it had also passed 2 of 5 before, that is weak evidence.
