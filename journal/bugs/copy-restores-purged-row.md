# A replica copy wrote a purged row to disk again

- **Found by** a model, testing a fix.
- **Symptom.** After a successful `PURGE` beside inserts, a wiped node copied its replica, and its data file had the purged row.
- **Cause.** Our [copy of retained versions](move-loses-pinned-version.md). A version that a batch superseded during the purge still mapped the deleted file.
- **Fix.** The versions that a store retains at the end of a purge stay readable, and are never copied.
- **Tests.** The script, and `ReplicaStoreTest.exportsNoVersionThatPrecedesAPurge`.
- **Wrong guess.** I had checked that a purge removes the versions before its own, and took the later ones for clean. They hide the row, but still contain it.
