# WHERE NOT EXISTS acknowledged a row with one copy

- **Found by** a model, reading the code; reproduced by another.
- **Symptom.** An insertion commits while one of its two holders is destroyed, and is not acknowledged. A retry with `WHERE NOT EXISTS` and no batch id reads the row, inserts nothing, and succeeds while one disk has the row.
- **Cause.** A batch confirms its own deltas and those of [the keys that `ON CONFLICT` skipped](skipped-row-has-one-copy.md), but not the deltas that its queries read.
- **The kind.** Every idempotent retry has it: a `DELETE` or `UPDATE` that finds nothing, an upsert whose condition is false, `CREATE TABLE IF NOT EXISTS ... AS`, and a read earlier in the transaction.
  So does a plain insertion, since a delta applies only after all earlier ones of its partition.

## Fix

`CopyConfirmer` covers all pending deltas up to a version, not those of one batch. It runs after each commit, and before the commit of a transaction that has read tables or stores nothing.
Each coordinator remembers how far it has confirmed each partition, so a steady feed checks only its own deltas, as before.

A delta of which no node is reachable blocks only the writes that wrote or read it. Otherwise one unavailable pair would stop
[unrelated loads](skipped-row-waits-for-unrelated-pair.md). A schema or role change that read no table does not wait either: `DROP TABLE` must work on full disks, and `DROP ROLE` in any outage.

| Alternative | Why not |
|---|---|
| Confirm only the tables that queries read | It misses key checks, the catalog, and the order of deltas. |
| Log each acknowledgement, so that no coordinator checks an acknowledged batch again | One more log entry and poll for each batch, to save a round trip in the second before its deltas are released. |
| Withhold every version until it has two copies | Every small batch would need a second log entry, and key checks read withheld versions anyway. |

- **Found on the way.** For the replicated tables, the confirmation asked only the holders, while `HolderPlanner` counted every node that had applied the delta, and so added none. A retry now asks all nodes.
- **Found by** a model, testing the fix: a skipped `CREATE TABLE IF NOT EXISTS ... AS` ran no query, and so succeeded while the only copy was down. It now counts as a read of that table, and so does `TRUNCATE`.
- **Cost.** In a cluster of two nodes that loses one within a second of a batch, a write that stores nothing gets `40001` on a coordinator that did not acknowledge that batch.
- **Tests.** `omitted_row_has_one_copy.py`, `unchanged_write_has_one_copy.py`, and `EarlierBatchCopyTest`.
