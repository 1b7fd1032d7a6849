# A disputed replica was copied, backed up and shown as healthy

- **Found by** a model, reading the code.
- **Symptom.** If one of two disputed replicas was lost, the empty node copied the other. The two then agreed, and queries read what might be the damaged one. Backups read it too, and the system views counted it as current.
- **Cause.** Only queries checked the mark.
- **Fix.** Backups and copies skip a disputed replica, and the health of the cluster does not count it. A node that drops its replica as damaged keeps its mark until the refill is checked, and only a marked node may copy from a disputed peer. Without that exception, a peer that had not yet reached its verdict would never reach one.
- **Cost.** A refilled replica serves up to 20 s later. A disputed partition cannot move, and stops backups, until the dispute ends.
- **Test.** `RepairScenarioTest`, `BackupWriterTest`.
