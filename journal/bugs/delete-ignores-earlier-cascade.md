# A DELETE did not see a staged cascade in another hierarchy

Found by a model, testing independently.

## How it showed

After a large `DELETE FROM customers`, a `DELETE FROM products` got `23503` for a line that the first had removed.

## Cause

Whether two steps depend on each other was decided by the tables that they name, without those to which they cascade.

## Fix

`WriteSet.isRelatedTo` includes them.

## Test

`delete_ignores_earlier_cascade.py`.

## Cost

None.
