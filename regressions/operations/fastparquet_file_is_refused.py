"""`cohash load` refuses an ordinary Parquet file that fastparquet wrote.

Promise (CLI-6): flat Parquet columns load uncompressed or with Snappy.

Trigger: `pandas.DataFrame({"id": [1, 2, 3]}).to_parquet(path, engine="fastparquet")`, with
fastparquet 2025.12.0. It appends 8 zero bytes to each data page, which pyarrow and DuckDB ignore.
The control is the same frame written by pyarrow.

Expected: the three rows are stored.
"""

import base64
import gzip
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

FASTPARQUET_FILE = (
    "H4sIAAAAAAAC/32Sz0vDMBTHX+oo9eItpYUKJYeh0JX9UA+yi548eBheZZRsyVykTWuaysoY+Id7MLVzP2CY03vf997380gyeXgZYMDP+DHCtg"
    "ls7AB0AwsAbITgHKELhMZncHyw5UdPdjlf8oxiC3AHfyFseZZg4Np+4AddJ8AdH4PfaNhybVe6zAfXGXvOn5nnoG3kAviBgRvfJpOubXLPLqhk"
    "tPS+rTWZ52mVyURIxle8JPfh65osBE9ZImnGTS6rNI1CknFNGdV0rxzXZZUVdaLrotFIPnvnc02M3qJ2hUysOOsJqfkbV2QzNR3tBqfQRDDyH3"
    "pbP0Yb77ubE+RWb4mKU50ro65JKmaKqrrpWNBSF1R9VPx380+uSpHLpjLsD2/jwTDuk03UOJm7Sg7Wnu5ph0PxKB61iygttFGPZjbgxQfEXlHr"
    "ZS7DrUG4Q4ZXs0qkLOxfw6V5xIn5Vj9SmCixWwIAAA=="
)
PYARROW_FILE = (
    "H4sIAAAAAAAC/5VQzWrCQBD+dg1D9KTiLLuwhxx0sRBDWuotl957EN8g2EA9qDFWfTWfRnyUTqi9eXFgfvhm5pufxcfylSPOOftkYgwBGyl0Va"
    "HxJ527Z/CIbSpFfVHyNv7P2FjdI4PpA3QwENMbt4SkdGcMjlw6h6XD6rvalKwFmGir118w5LzzAV5K5qC+a1HWhsxVmZsKyxA/N9ilchzaEZC9"
    "NYoXcgHUtggjhVhYMU3qstkfq5/Zqq5nZdPszsmpag7r3TZ5e8/yLHfeS8tFdCH/+gXKNWwMNAEAAA=="
)

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE items (id bigint)")
    input_path = cluster.directory.parent / "items.parquet"
    input_path.write_bytes(gzip.decompress(base64.b64decode(PYARROW_FILE if IS_CONTROL else FASTPARQUET_FILE)))
    loader = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), str(input_path)], capture_output=True, text=True, timeout=120
    )
    stored_rows = connection.execute("SELECT id FROM items ORDER BY id").fetchall()
report_result(
    stored_rows == [(1,), (2,), (3,)],
    f"exit code {loader.returncode}; stored {stored_rows}; {loader.stderr.strip()[-160:]}",
)
