# DISCARD empties a partition that a restore has not yet read

- **Found by** a model, testing independently.
- **Symptom.** Both nodes of a partition were destroyed before they read the backup. `RESTORE` never returned, even after they were decommissioned, and `DISCARD` emptied the partition beside an intact backup.
- **Cause.** A move needed a current replica. `DISCARD` asked the running nodes of the partition whether they had failed to read the backup, which holds trivially if there are none. The restore's wait had no exit for that case.
- **Fix.** A move may begin from the backup, as it may [from a backlog](discard-ignores-batches-of-substitute.md). `DISCARD` fails until a running node has tried, and `RESTORE` reports partitions that have had no running node for 60 s.
- **Test.** `restore_ignores_decommissioned_pair.py`.
- **Cost.** During a restore, an operator must replace or decommission dead nodes before discarding their partitions.
