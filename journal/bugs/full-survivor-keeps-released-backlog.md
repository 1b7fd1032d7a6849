# A disk that a backlog had filled stayed full after the outage

- **Found by** a model, testing independently.
- **Symptom.** The surviving replica kept 3 MB of released batches, had no free byte, and never caught up.
- **Cause.** The store saved its manifest before it deleted any staged batch. The write that had met the full disk was the manifest's, so each attempt failed there.
- **Fix.** The store remembers which batches it has applied since the manifest was saved, and saves it only for those. A batch that cannot be dropped no longer stops the deletion of later ones.
- **Tests.** `DiskFailureTest`, and the script `full_survivor_keeps_released_backlog.py`.
- **Cost.** None.
