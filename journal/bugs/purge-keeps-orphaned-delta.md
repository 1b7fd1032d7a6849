# PURGE left a row in the staged deltas of a crashed coordinator

- **Found by** a model, testing independently.
- **Symptom.** A batch was resent after the crash, and a row of it was deleted and purged. The first attempt's `staged/*.deltas` still had the row.
- **Cause.** The purge waited only for committed batches. An open batch is aborted after 2 minutes without a claim.
- **Fix.** The purge aborts the open batches that no coordinator claims. A coordinator answers only after its requests to open a batch have ended, so a load that is just starting is not aborted. Nodes also delete the unfinished transfers of released batches.
- **Test.** The script `purge_keeps_orphaned_delta.py`; `MetadataServiceTest`, `StagingServiceTest`.
