# A UTF-8 file was stored garbled under `--encoding windows-1252`

- **Found by** a model, testing independently.
- **Symptom.** A file with a byte order mark and a title line stored `CrÃ¨me` for `Crème`, with exit code 0. Without the title, the error did not name the cause.
- **Cause.** A single-byte encoding accepts almost any bytes. The mark became three characters of the title, which the loader skips.
- **Fix.** The loader refuses decoded text that starts with the mark's bytes in the named encoding, and the error names the mark and `--encoding`.
  Decoding is unchanged: the loader never chooses an encoding, nor tries a second.
- **Cost.** A command that mixes such files with windows-1252 files must be split. A UTF-8 file without a mark is valid windows-1252, and is read as the option says.
- **Test.** `FileLoaderTest.refusesAUtf8ByteOrderMarkUnderAnotherEncoding`.
