# A Parquet column with a dot in its name was refused

Found by a model, testing independently.

**Symptom.** "Column not found: unit.price".

**Cause.** Hardwood 1.0.1 read the name as a path.

**Fix.** [Hardwood 1.1.0](parquet-ignored-struct-shifts-columns.md).

**Test.** `parquet_dotted_column_refused.py`; `FileLoaderTest.doesNotMistakeANestedFieldForAColumn`.

**Cost.** None.
