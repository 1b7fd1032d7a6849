# After DISCARD, a moved row existed twice

- **Found by** a model, testing independently.
- **Symptom.** A lost batch had changed parent keys. After `DISCARD` and `ACCEPT`, `count(DISTINCT order_id)` was 930 over 880 ids, and repeating the `UPDATE` left duplicates.
- **Cause.** The discard reverted one side of each move, and nothing compared the partitions.
- **Fix.** Both statements run `KeyRepair`; [lost-partitions.md](../lost-partitions.md#partitions-of-different-versions) has the alternatives and a failed first version. An acceptance without it must be repeated.
- **Tests.** `RevertedPartitionTest`, and the script `discard_duplicates_moved_rows.py`.
- **Cost.** Both statements scan the keys of the discarded partitions, and loads wait meanwhile. A cluster that accepted a loss in format 1 or 2 gives no exact answer until `ACCEPT` is repeated.
