# A repeated header was loaded as a row

- **Found by** a model, testing independently.
- **Symptom.** Concatenated files with a byte order mark and quoted names stored the second header in a table of text columns.
- **Cause.** After the mark, the quotes are part of the field, which then did not end with the name.
- **Fix.** The quoted name matches too, and after a mark also in a file of one column.
- **Tests.** The script `repeated_quoted_header_is_loaded.py`, and `FileLoaderTest`.
