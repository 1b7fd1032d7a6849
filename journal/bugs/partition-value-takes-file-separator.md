# `--decimal-separator ,` read the directory `rate=1.125` as 1125

- **Found by** a model, testing independently.
- **Cause.** `PathColumns` asked for decimal points, but `NumberReader` let the option override every style except that of binary values.
- **Fix.** A path has its own style, to which the option does not apply. A comma in such a number is an error.
- **Stored data.** A directory that was loaded with the wrong value now has other partition values than its id, so repeating its command stops and names it.
- **Tests.** The script `partition_value_takes_file_separator.py`, and `ValueReaderTest`.
