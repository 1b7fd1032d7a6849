# A further backup reuses a damaged piece

**Found by** a model, testing independently.

**How it showed.** After one byte of an earlier backup was damaged, each later backup to that directory succeeded, and none restored. The error named the restoring node's file.

**Cause.** Reuse checked only the length of a piece's file.

**Fix.** A node reads each piece before it reuses it, and writes it again if the SHA-256 differs (`BackupPieces`). A restore uses the same reader, so its error names the backup's file. Unchanged partitions go through the nodes too ([backup-after-going-back.md](backup-after-going-back.md)); checking on the coordinator would read 60 TB through one machine.

**Cost.** A further backup reads as many bytes from the directory as a full one writes.

**Test.** `regressions/data-loss/backup_reuses_damaged_piece.py`.
