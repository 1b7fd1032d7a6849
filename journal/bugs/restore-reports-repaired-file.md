# RESTORE reported a file that had been repaired

- **Found by** a model, testing independently, once.
- **Symptom.** `RESTORE`, repeated at once after a damaged file was repaired, returned the earlier `58030`.
- **Cause.** A node remembers a partition's failure until its next attempt, a second or more later.
- **Fix.** The statement's first poll makes the nodes forget the attempts that started before it.
- **Test.** `BackupTest.restoreSucceedsAtOnceAfterADamagedFileIsRepaired`.
