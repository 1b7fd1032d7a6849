# A second DISCARD ignored the disk copy that the first had kept

- **Found by** a model, testing independently.
- **Symptom.** A pair was destroyed twice, and the same copy of a disk was put back each time. The second discard emptied the partition.
- **Cause.** Content from before a discard counted only while that discard's delta was pending.
- **Fix.** It also counts up to the version that the discard kept. Discards of formats 1 and 2 did not record that version.
- **Test.** The script `second_discard_ignores_disk_copy.py`.
