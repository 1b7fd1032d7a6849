# DISCARD gave up a batch that substitutes held for nodes on full disks

- **Found by** a model, testing independently.
- **Symptom.** A pair restarted on full disks. `DISCARD` succeeded, and 467 acknowledged rows were gone, although no disk had lost anything.
- **Cause.** A node reports its replicas only after a successful write. `LossAssessor` looked for the next delta by the reported versions, so for none, but chose the survivor by the stored content.
- **Fix.** Both use the stored content ids.
- **Tests.** The script `discard_ignores_restarted_full_node.py`, and `LastCopyTest`.
