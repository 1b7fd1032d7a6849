# Parquet files with the codec LZ4 loaded wrong numbers

Found by a model, testing independently.

**Symptom.** `cohash load` exited with 0, and 7,500 of 9,000 rows differed from the file.

**Cause.** Hardwood tries a page as an unframed block before Hadoop's framing, and copies a block whose two sizes are
equal without decompressing it.

**Fix.** `HadoopLz4Decompressor` reads the frames first and always decompresses. Hardwood has no option for a codec, so
the loader replaces the context's factory by reflection; it fails if that field disappears.

**What was tried.** The source of Hardwood 1.1.0 still has both defects. Refusing the codec would have refused the files
of Spark and Hive.

**Test.** `parquet_lz4_wrong_values.py`; `HadoopLz4DecompressorTest`.

**Cost.** A dependency on Hardwood's internal classes, to be removed once a release has the fix.
