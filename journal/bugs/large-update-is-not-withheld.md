# A large UPDATE made all queries fail while it was applied

Found by a model, testing independently.

## How it showed

Queries of an unrelated table got `53000` during and after the commit of an update of 8 million rows.

## Cause

The size of a batch was its net row count, which is 0 for an update or a reload, so it was not withheld.

## Fix

The size counts added and removed rows of each table. The statistics already had the count of those that cancel. It also estimates the descendants that replaced rows displace, from the
share of replaced ancestors. The estimate was removed when [every batch became withheld](slow-replicas-refuse-new-version.md).

## Test

`large_update_is_not_withheld.py`.

## Cost

The `COMMIT` of such a batch waits until the nodes have applied it.
