# A quota counted the copies of split keys

Found by a model, testing independently.

## How it showed

11,100 rows failed a quota of 12,000 on 128 partitions. A schema over its quota could neither be renamed nor have a large column converted.

## Cause

The quota added the rows of all partitions. It compared schemas by name, and the early check of a large write ignored the rows that its transaction may remove.

## Fix

Both checks use `Manifest.countLogicalRows`. A renamed schema is compared with its predecessor, and a large write stops early only once it exceeds the schema's stored rows too.
Log entries of earlier formats keep the old rule.

## Test

`quota_counts_copies_of_split_keys.py`, and the scenario `full_schema_can_be_migrated`.

## Cost

None.
