# A Parquet page longer than its chunk hung the loader

Found by a model, testing independently.

**Symptom.** A core was busy without end.

**Cause.** Hardwood 1.0.1 looped on a read of 0 bytes.

**Fix.** [Hardwood 1.1.0](parquet-ignored-struct-shifts-columns.md) ends the read.

**Test.** `parquet_page_size_hangs_loader.py`.

**Cost.** None.
