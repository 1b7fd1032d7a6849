# The zone of a Parquet column was dropped

- **Found by** a model, testing independently.
- **Symptom.** Midnight in Paris, written by pandas with its zone, was stored in a `timestamp` column as 23:00 of the day before. The same value in CSV is refused.
- **Cause.** Parquet has only UTC instants, and the zone is in the metadata `ARROW:schema`, which the loader did not read.
- **Fix.** For a `timestamp` or `date` column, an instant is written with the offset of that zone, and so gets the checks of CSV. Arrow's generated classes read the schema.
- **Rejected.** Requiring `--time-zone` for every instant, which would refuse the UTC files of Spark.
- **Test.** `parquet_time_zone_is_dropped.py`.
