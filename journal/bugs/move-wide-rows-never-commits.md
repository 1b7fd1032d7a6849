# Moving wide rows failed with 40001 on every attempt

- **Found by** a model, testing independently.
- **Symptom.** An `UPDATE` of a parent key, with 30,000 descendants of 3 kB, failed after 60 s with "no current replica".
- **Cause.** A node's response was bounded by rows. It exceeded the message limit, which counted as an unavailable replica.
- **Fix.** The node measures the rows before it reads them, and omits a partition that would take the response past 16 MiB. `KeySearch` asks
  again, for half of the keys if need be. The rows of one key may have 60 MiB; more fail at once with 54000.
- **Rejected.** Paging by an offset: replicas order their rows differently, and any of them may answer.
- **Tests.** `WideRowTest`, and the script `move_wide_rows_never_commits.py`.
- **Cost.** Further requests for results over 16 MiB.
