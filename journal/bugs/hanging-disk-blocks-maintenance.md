# A hanging disk blocked BACKUP, PURGE, RESTORE and DECOMMISSION without limit

- **Found by** a model, testing independently.
- **Symptom.** With every `fsync` of one node blocked, a backup of 1,000 rows never ended, although another node had every partition. The node
  stayed listed after its decommission. A purge and a restore waited too.
- **Cause.** Such a node answers each poll with "running", and the coordinator had no way to tell that from a long job.
- **Fix.** The node measures the stall (`StallDetector`), and the coordinator acts on it.
  - A job progresses while its thread uses CPU time, so its duration never counts.
  - Reads and writes of a backup's files are short calls, so all of their idle time is a stall. A backup syncs every 8 MiB to keep them short.
  - Other waits, as for a merge or the sync of a large file, count only while a one-byte write to the node's directory is pending too
    (`DiskProbe`), or after 15 minutes. The probe's file `disk-probe` is temporary.
  - After 15 s, a backup hedges the job on the other replicas and keeps polling it, and a decommission removes the node with its rows.
  - After 60 s, the job fails with `55000`, naming the node. A purge or restore that waits for replicas asks with `MeasureStall`.
- **Test.** The scripts `hanging_disk_blocks_backup.py`, `_decommission.py`, `_purge.py` and `_restore.py`, and `StallDetectorTest`.
- **Rejected.** A timeout on the bytes written would end a job during one large sync or a wait for a merge. Reporting the hang as a write
  failure would also move replicas.
- **Cost.** A sync per 8 MiB of a backup, whose effect on its duration was not measured. A hedged job may leave an unused file in the directory.
  The blocked thread stays on the node until the disk responds. `JobStatus` has a new ignorable component; no stored format changed.
- **Related.** [The coordinator's own access](hanging-directory-blocks-coordinator.md) to the backup directory.
