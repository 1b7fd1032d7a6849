# DISCARD emptied partitions that a restore had yet to read

- **Found by** a model, reading the code.
- **Symptom.** During a restore, such partitions are `unavailable`, and `DISCARD LOST PARTITIONS` accepted them.
- **Cause.** `LossAssessor` counted only replicas and staged deltas as copies.
- **Fix.** It fails with `55000` until each of the partition's nodes has failed to read it from the backup, so a damaged backup can still be given up.
- **Test.** `ReplicationServiceTest`.
