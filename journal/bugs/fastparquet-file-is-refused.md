# Parquet files of fastparquet were refused

Found by a model, testing independently.

## How it showed

`cohash load` failed on what pandas' `to_parquet(engine="fastparquet")` wrote, with "leftover bytes: 8" after log lines of the library.

## Cause

fastparquet appends 8 zero bytes to each data page, and a further one after a multiple of 8 booleans. Hardwood 1.1.0, the latest release, requires PLAIN values to end with their page.

## Fix

For such a file, `PagePaddingRemover` writes a temporary copy whose PLAIN pages end with their values. It computes that end from the page, and refuses anything but zero bytes after it.
The decoders have no hook, and a decompressor cannot tell a data page from a dictionary page, which has no padding.

The cost: temporary disk space for the file and its uncompressed columns, and more use of Hardwood's internal classes.

A file of fastparquet without rows is still refused, because its footer gives an empty list the wrong element type.

In a comparison with pyarrow's files, timestamps first differed. fastparquet 2025.12.0 had written those of the unit `s` wrongly; pyarrow reads the same wrong values.

## Test

`regressions/operations/fastparquet_file_is_refused.py`, `PagePaddingRemoverTest`.
