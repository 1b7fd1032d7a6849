# An incomplete version was exact when pinned after ACCEPT

- **Found by** a model, testing independently.
- **Symptom.** The version of a discard gave `exact` answers that lacked the discarded rows and repeated primary keys.
- **Cause.** A pinned query took the number of incomplete partitions from the latest state.
- **Fix.** `RecentManifests` keeps that number with each version. An acceptance changes only that of the latest.
- **Tests.** The script `pinned_incomplete_version_is_exact.py`, and `MetadataStoreTest`.
