# A substitute never wrote a lost backlog file again

- **Found by** a model, testing independently.
- **Symptom.** A substitute's files were deleted while it ran. After its restart and the loss of the surviving replica, the partition stayed `unavailable`, although the substitute had every delta.
- **Cause.** `BacklogIndex` read its files once, and then reported from memory.
- **Fix.** Every 5 s, a node with a backlog lists the files, compares 16 of them with its memory, and writes any that is missing, corrupt or outdated. If that fails, it reports a write failure, and so no longer counts as a holder.
- **Tests.** `BacklogTest`, and the script `deleted_backlog_file_is_not_rewritten.py`.
- **Cost.** Up to 16 small files are read every 5 s, only during an outage.
