# A purge succeeds although a coordinator's log still has the row

**Found by** a model, testing independently, with a disk that had room for log segments but not for a snapshot.

**Cause.** `RatisLog.takeSnapshot` logged a failure and returned, which suits only periodic snapshots. It also ignored the status of Ratis's reply.

**Fix.** It throws, the periodic caller logs, and the purge fails with `55000` and names the coordinator. Ratis reports such a failure only by its timeout, so the error takes 60 s.

**Test.** `regressions/crashes/purge_ignores_failed_snapshot.py`.
