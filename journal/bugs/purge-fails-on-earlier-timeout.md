# PURGE failed on a healthy cluster

- **Found by** a model, testing independently.
- **Symptom.** `55000`, "Failed to take a snapshot within timeout 60000ms", after less than a second.
- **Cause.** Ratis 3.3.0 never cancels the timer of a snapshot request, and `SnapshotManagementRequestHandler.timeout` fails whichever request is pending 60 s later.
- **Fix.** `SnapshotRequester` repeats a request that times out before its own timeout.
- **Test.** `SnapshotRequesterTest`. The script `purge_fails_on_earlier_timeout.py` depends on timing.
