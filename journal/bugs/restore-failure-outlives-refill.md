# RESTORE kept reporting a partition that a peer had supplied

- **Found by** a model, reading the code.
- **Symptom.** A node that had failed to read a partition from the backup reported that failure to each later `RESTORE` that checked it.
- **Cause.** `BackupSource` forgot a failure only after reading the same partition from the backup.
- **Fix.** It forgets the failure once the replica is current or no longer assigned.
- **Test.** `ReplicationServiceTest`.
