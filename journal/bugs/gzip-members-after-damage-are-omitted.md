# Gzip members after a damaged header were omitted

- **Found by** a model, testing independently.
- **Symptom.** 100 of 300 rows committed, with exit code 0.
- **Cause.** The JDK's `GZIPInputStream` takes a malformed header of a later member for the end of the input.
- **Fix.** The loader uses the stream of Commons Compress, which fails there.
- **Tests.** The script `gzip_members_after_damage_are_omitted.py`, and `FileLoaderTest`.
- **Cost.** A dependency of the command. Any bytes after the last member, such as padding, are now an error.
