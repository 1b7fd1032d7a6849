"""`cohash load` drops the time zone of a Parquet column without an option or a message.

Promise (CLI-5, CLI-6): an offset that a `timestamp` column would lose stops the load, and Parquet
"values get the same checks as CSV values".

Trigger: midnight of 2024-01-31 in a column of type `timestamp[us, tz=Europe/Paris]`, as pandas and
pyarrow write it, with the zone in the file's Arrow schema. The control loads the same value from CSV.

Expected: 2024-01-31 00:00:00, or a nonzero exit code.
"""

import base64
import gzip
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

PARQUET_GZIP_BASE64 = """
H4sIAAAAAAAC/02RwUrDQBCGJ0FCEQ8KbsjCHnppQGhrIuSg2MNsaWusxTYQ2puENNRCatq0pnj26gN58Al8Ah/H3U2w/rC7w8z83yzMGAOXAGGENYku
AoMYDAB0eTT4+v50Tw0gR7TpgWVs4+dkFRFdJBq6dZzl8yR/2i1XSeP84eOMNUHK1CmjzAYmXA0D6P8+IqomN7ld85kYBgJ1e2FQW80TBd2umRwos04w
CB6nN+VA60e7lPIWKDTBUkPEPfIF9hEX2FUl5BxxJIMuoq8Sh1eoJ6+wikLpE/47yVFcXpGxN1Sd3cmfqVQmSUW8CtI4vXaiqZui4qt/+JJXyq9Qksv7
89l9EQ/CIhz036LZ6IDDTges+jrKN6/JrhWv160oz7N9vUjy7TJ7qV95baftUCYX8q4BjMWufgFgzOP0sAEAAA==
"""
CSV_BYTES = b"order_time\n2024-01-31 00:00:00+01:00\n"

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE orders (order_time timestamp)")
    input_path = cluster.directory.parent / ("orders.csv" if IS_CONTROL else "orders.parquet")
    input_path.write_bytes(CSV_BYTES if IS_CONTROL else gzip.decompress(base64.b64decode(PARQUET_GZIP_BASE64)))
    loader = subprocess.run([COHASH, "load", "--url", cluster.get_url(), input_path], capture_output=True, timeout=120)
    values = [row[0] for row in connection.execute("SELECT order_time::text FROM orders")]
report_result(
    loader.returncode != 0 or values == ["2024-01-31 00:00:00"],
    f"exit code {loader.returncode}; stored {values}, expected 2024-01-31 00:00:00",
)
