# A failed union kept its nodes down

- **Found by** `HeavyQueryGenerator`, seed 116: a `UNION ALL` of 100 branches that each need about 30 MB, on two nodes of 256 MiB.
- **Symptom.** The query failed with `53000`. For 12 to over 25 s afterwards, every other query was refused with "16 down".
- **Cause.** Each branch is a task of its own. When one was revoked, the next filled the heap, so the nodes ran full collections back to back.
  Their event loops got too little time to report the failure or to read the cancellations, which queued behind retransmitted fragments.
- **Fix.** A task that fails with `54000` fails the running and later tasks of its query on that node. A retransmission omits a fragment over 8 KiB.
  The query then failed with `54000`, and the next one was exact after 0.2 to 0.6 s, in 3 of 3 runs.
- **Tests.** `LocalAttemptTest.taskThatDoesNotFitFailsTheRunningAndLaterTasksOfOnlyItsQuery` and `AttemptGroupTest`.
- **What failed.** The retransmissions were suspected first. Omitting the fragment alone left 7 and 16 s.
- **Cost.** A lost assignment with a large fragment takes one more round trip.
