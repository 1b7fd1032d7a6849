# Primary keys repeated in exact answers after ACCEPT PARTITIONS

- **Found by** a model, testing independently.
- **Symptom.** One pair was discarded and accepted while a second ran without its disks. With those back, an exact answer had 2,000 rows and 1,460 keys.
- **Cause.** The key repair skips partitions that look lost, and left them to a `DISCARD` that never came. The acceptance still counted as checked.
- **Fix.** Such an acceptance is recorded as unchecked, so the partitions stay incomplete. The next `ACCEPT` that skips nothing completes them too.
- **Rejected.** Refusing the statement: discarding and accepting one partition after the other worked before.
- **Tests.** The script `accept_skips_recovered_partition.py`, and `RevertedPartitionTest`.
- **Cost.** The operator repeats `ACCEPT` if the other partitions return.
