# A large DELETE cascaded over a concurrent update of a grandchild

Found by a model, testing independently.

## How it showed

A transaction archived all lines and deleted 120,000 customers. An update of one line committed in between, and was in neither table.

## Cause

Each write path had its own conflict rule. That of the nodes compared keys only with direct children, and below them only the counts of removed rows.

## Fix

There is one rule. `ReadVersionCheck.collectConflicts` turns the concurrent writes into `ConflictingKeys`, to which either path passes its exact keys.
The coordinator searches for the keys of each level of a cascade, and a node reads them from its `RowRemoval`. Sending the keys of a large write to the
coordinator would have needed no code on the nodes, but a search of every partition for each page of keys.

## Test

`large_delete_cascades_over_concurrent_write.py`, and `TransactionPairTest`.

## Cost

The message `CheckDeltas` changed, so the protocol version is 5. After a concurrent write to a descendant, a node reads the keys of the deleted parents once more.
