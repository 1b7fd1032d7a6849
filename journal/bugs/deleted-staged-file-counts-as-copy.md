# A substitute's deleted file still counted as the second copy of a batch

- **Found by** a model, testing independently.
- **Symptom.** A substitute's `staged/*.deltas` were deleted while a replica was down. The loss of the other replica's disk, 30 s later, lost the acknowledged batch.
- **Cause.** Nothing examined staged files that nobody read. Noticing would not have sufficed either: an assignment omits the deltas that a holder has reported to have.
- **Fix.** The node looks for missing staged files every 5 s, and scrubs those older than a minute. After any loss it asks for the full list of its deltas at the next poll, and fetches the missing ones.
- **Tests.** The script `deleted_staged_file_counts_as_copy.py`, `LastCopyTest` and `LateDamageTest`.
- **Cost.** One `stat` per staged file every 5 s, and up to 64 MiB of reads a minute during an outage.
