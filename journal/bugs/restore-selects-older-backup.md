# A restore from a directory takes an older backup

**Found by** a model, testing independently. Another suspected the same after clock skew between coordinators, which is real too.

**How it showed.** Of two overlapping backups, the one of the lower version ended last, and was restored.

**Cause.** The latest backup was the greatest file name, which begins with the wall-clock time of its end.

**Fix.** `BackupName` orders by load version, and then by time. That time is now taken with the metadata, and is raised above that of the directory's latest backup, so a schema change between two backups of one version survives a slow clock.

My first idea was to break the tie by catalog version. That fails after a cluster is put back from a copy: the abandoned history has the higher one. For the same reason a backup to a directory with a higher load version is refused with `55000`, since it would succeed and never be selected.

Backups that overlap are ordered by [a reservation](overlapping-backups-are-misordered.md).

**Tests.** `BackupOrderTest`, `regressions/data-loss/restore_selects_older_backup.py`.
