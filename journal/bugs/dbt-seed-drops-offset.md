# A dbt seed dropped the offsets of its timestamps

- **Found by** a model, testing independently.
- **Symptom.** Two times an hour apart were stored as equal.
- **Cause.** The column got dbt's default type `timestamp`, and `COPY` discards an offset there.
- **Fix.** Such a column is a `timestamptz`. A seed fails if a declared or existing column would lose an offset, if an existing `date` column would lose a time of day,
  or if only some values have offsets. A seed of the earlier release therefore asks for `--full-refresh`, which repairs it.
- **Also.** `1e3` chose `bigint` and then failed, because it was sent with its exponent. dbt removes every comma from a number, so `4,50` is 450.
  The adapter now reads the file again, and fails unless the comma separates thousands in a file with comma delimiters.
- **Tests.** The scripts `dbt_seed_drops_offset.py` and `dbt_changes_columns_atomically.py`.
- **The first fix** missed named zones, `PM`, a declared `date` column, `5%` and numbers of over 28 digits, as a testing model showed in `dbt_seed_drops_zone_and_digits.py`. They now fail too.
