# Other parameters under a committed id were acknowledged

Found by a model, testing independently.

## How it showed

('Main Street, 5', 'Bath') and ('Main Street', '5, Bath') had one digest, as had NULL and 'null'.

## Cause

The digest covered `List.toString()` of the parameters.

## Fix

`StatementText` gives each value its length.

## Test

The regression script `digest_confuses_parameters.py`, and `ContentDigestTest`.
