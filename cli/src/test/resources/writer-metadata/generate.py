"""Writes the files of ParquetSourceTest to the working directory, with pandas 2.3.3 and pyarrow 24.0.0 or 25.0.0.

The footers of Spark, Hive, Avro, arrow-rs and fastparquet are imitated: those programs did not write these files.
"""

import base64
import json

import pandas
import pyarrow
import pyarrow.parquet

HYBRID_YEAR_1_DAY = -719164
HYBRID_LEAP_DAY_1500 = -171596
MICROSECONDS_PER_DAY = 86_400_000_000


def write_file(name: str, columns: dict[str, object], footer: dict[str, str], uses_int96: bool = False) -> None:
    table = pyarrow.table(columns)
    with pyarrow.parquet.ParquetWriter(
        f"{name}.parquet", table.schema, store_schema=False, use_deprecated_int96_timestamps=uses_int96
    ) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(footer)


def encode_fields(types: dict[str, object]) -> str:
    return json.dumps({"fields": [{"name": name, "type": field_type} for name, field_type in types.items()]})


local_times = pandas.to_datetime(["2024-01-01 09:00", "2024-07-01 09:00"])
pandas.DataFrame(
    {
        "period": pandas.period_range("2024", periods=2, freq="Y"),
        "duration": pandas.to_timedelta([1, 2], unit="s"),
        "category": pandas.Categorical([20, 10]),
        "local_time": local_times,
    },
    index=pandas.RangeIndex(7, 11, 3, name="position"),
).to_parquet("pandas.parquet", use_deprecated_int96_timestamps=True)

extension_columns = {
    "flag": pyarrow.ExtensionArray.from_storage(pyarrow.bool8(), pyarrow.array([7], pyarrow.int8())),
    "document": pyarrow.array(["{}"], pyarrow.json_()),
}
pyarrow.parquet.write_table(pyarrow.table(extension_columns), "extensions.parquet")

arrow_schema = pyarrow.schema({"seconds": pyarrow.timestamp("s"), "date64": pyarrow.date64()})
write_file(
    "integers",
    {name: [14] for name in ["seconds", "date64", "months", "udt", "avro_time", "debezium", "period", "plain"]},
    {
        "ARROW:schema": base64.b64encode(arrow_schema.serialize()).decode(),
        "org.apache.spark.sql.parquet.row.metadata": encode_fields(
            {"months": "interval year to month", "udt": {"type": "udt"}, "plain": "long"}
        ),
        "parquet.avro.schema": encode_fields(
            {
                "avro_time": ["null", {"type": "long", "logicalType": "local-timestamp-millis"}],
                "debezium": {"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"},
            }
        ),
        "pandas": json.dumps({"columns": [{"name": "period", "numpy_type": "period[M]"}]}),
    },
)

instants = local_times.tz_localize("UTC")
pandas_columns = [
    {"name": "zoned_time", "numpy_type": "datetime64[ns, Asia/Tokyo]", "metadata": {"timezone": "Asia/Tokyo"}},
    {"name": "local_time", "numpy_type": "datetime64[ns]", "metadata": None},
]
write_file(
    "pandas-only", {"zoned_time": instants, "local_time": instants}, {"pandas": json.dumps({"columns": pandas_columns})}
)

days = [HYBRID_YEAR_1_DAY, 2932896]
calendar_columns = {
    "day": pyarrow.array(days, pyarrow.date32()),
    "leap_day": pyarrow.array([HYBRID_LEAP_DAY_1500, None], pyarrow.date32()),
    "instant": pyarrow.array([day * MICROSECONDS_PER_DAY + 1 for day in days], pyarrow.timestamp("us", "UTC")),
}
spark_3_5 = {"org.apache.spark.version": "3.5.1", "org.apache.spark.timeZone": "UTC"}
write_file("spark-legacy", calendar_columns, spark_3_5 | {"org.apache.spark.legacyDateTime": ""})
write_file("spark-legacy-int96", calendar_columns, spark_3_5 | {"org.apache.spark.legacyINT96": ""}, uses_int96=True)
write_file("spark-3.0", calendar_columns, {"org.apache.spark.version": "3.0.3"}, uses_int96=True)
write_file("spark-2.4", calendar_columns, {"org.apache.spark.version": "2.4.8"})
write_file("spark-unversioned", calendar_columns, {"org.apache.spark.sql.parquet.row.metadata": "{}"})
write_file("hive", calendar_columns, {"writer.date.proleptic": "false"})

write_file(
    "times",
    {
        "millis": pyarrow.array([3_723_004], pyarrow.time32("ms")),
        "micros": pyarrow.array([3_600_000_000], pyarrow.time64("us")),
        "nanos": pyarrow.array([3_723_000_000_004], pyarrow.time64("ns")),
    },
    {},
)
