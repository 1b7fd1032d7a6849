# The loader ignored footer metadata that changes a value's meaning

- **Found by** a model, with files from pyarrow and pandas.
- **Symptom.** The date 0001-01-01 in Spark's legacy calendar loaded as 0001-12-30 BC, and the pandas period 2024 as 54. A Hive partition column loaded as NULL, with a warning.
- **Cause.** The loader read only Parquet's own types, and Arrow's time zones. Writers keep the rest in the footer's key-value pairs, or in the path.
- **The same kind.** Durations, Spark's intervals, and timestamps without a Parquet type loaded as counts of an unstated unit. A local time that is stored as INT96 became an instant in UTC,
  fastparquet's time zones were dropped, and a named range index of pandas, which has no column, loaded as NULL.
- **Options.** Refusing every unknown footer key would refuse most real files, since writers add lineage and version keys. Converting periods needs pandas' frequency rules, and a period has no one SQL value.
- **Fix.** `WriterSchemas` reads the schemas of Arrow, pandas, Spark and Avro. An Arrow extension type is refused unless it is known to keep its values. `WriterCalendar` follows the rules by which Spark's
  `DataSourceUtils` chooses a calendar, and converts with `GregorianCalendar`. `PathColumns` reads `COLUMN=VALUE` directories, but only for columns of the table, because any directory above a file may have such a name.
- **Not tested** on files that Spark, Hive, Impala or an Avro writer wrote: the fixtures imitate their footers, and none imitates Impala's.
- **Tests.** `ParquetSourceTest`, and the partition tests of `FileLoaderTest`.
