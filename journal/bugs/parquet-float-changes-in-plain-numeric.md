# A plain `numeric` column changed the digits of a whole Parquet float

- **Found by** a model, testing independently.
- **Symptom.** The float 123456792 was stored as 123456790.
- **Cause.** `ParquetColumn` compared the value's scale with the type's, which is -1 if it is unspecified.
- **Fix.** A plain `numeric` takes the exact value if that has at most 6 decimal places. Taking it always would store 0.1 with 55 places, which equals no price.
  Other floats keep their shortest digits, which convert back to the same float.
- **Test.** The script `parquet_float_changes_in_plain_numeric.py`.
