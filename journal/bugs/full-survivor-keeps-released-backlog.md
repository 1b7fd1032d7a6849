# A disk that a backlog had filled stayed full after the outage

- **Found by** a model, testing independently.
- **Symptom.** The surviving replica kept 3 MB of released batches, had no free byte, and never caught up.
- **Cause.** The store saved its manifest before it deleted any staged batch. The write that had met the full disk was the manifest's, so each attempt failed there.
- **Fix.** The store remembers which batches it has applied since the manifest was saved, and saves it only for those. A batch that cannot be dropped no longer stops the deletion of later ones.
- **Tests.** `DiskFailureTest`, and the script `full_survivor_keeps_released_backlog.py`.
- **Cost.** None.
- **Still open.** After this fix, the script failed in two of four further runs, on a loaded machine. The survivor had about 3.9 MB of staged batches and no free byte after 70 s, against 3.3 MB in the runs that passed.
  In the run whose log was kept, the first failed write was a data file and not the manifest. Two leads, from reading: `releaseEntries` may need to write before any batch is dropped, or the backlog is not released while the survivor itself lags inside it.
