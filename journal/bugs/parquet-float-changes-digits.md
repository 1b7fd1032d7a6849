# Parquet floats loaded as other numbers

Found by a model, testing independently.

**Symptom.** The float 123456792 was stored as the bigint 123456790.

**Cause.** The loader sent the shortest digits that identify the float.

**Fix.** It sends the exact value if the column can hold it. Narrowing to `real` or `double precision`, which was silent
for CSV too, needs `--round`. A leading U+FEFF of the first value, which COPY took for a byte order mark, is now quoted.

**Test.** `parquet_float_changes_digits.py`; `FileLoaderTest.keepsTheValueOfAParquetFloat`,
`narrowsAParquetValueOnlyWithRound` and `keepsAByteOrderMarkThatStartsTheFirstValue`.

**Cost.** The float 0.1 is 0.10000000149011612 in a `double precision` column, as after a cast.
