# A hanging backup directory blocked the coordinator without limit

- **Found by** a model that read the code after [the same fix for nodes](hanging-disk-blocks-maintenance.md).
- **Symptom.** `BACKUP` and `RESTORE` never ended if the coordinator's access to the directory blocked.
- **Cause.** The session's thread listed, read and wrote those files itself.
- **Fix.** `DirectoryAccess` runs each operation on a thread that the nodes' `StallDetector` watches. After 60 s without progress the statement fails with `55000`, and after 5 s it can be canceled.
  The deletion of the reservation is awaited for 5 s at most.
- **Tests.** `hanging_directory_blocks_coordinator.py`, which uses a named pipe and failed without the fix, and `DirectoryAccessTest`.
- **Cost.** The blocked thread stays until the file system responds, and may then complete the backup. One sync of the metadata or of the index that takes over 60 s counts as a stall.
