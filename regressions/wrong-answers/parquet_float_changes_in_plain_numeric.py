"""The loader changes the digits of a whole Parquet float that it stores in a plain numeric column.

Promise (docs/cli.md, "Parquet"): "A float is stored exactly if its column can hold it".

Trigger: a file of pyarrow has the float32 123456792 and the float64 1152921504606846976, and the
columns are plain `numeric`. `--control` declares them `bigint`.

Expected: the stored values equal those of the file, or the load fails and stores nothing.
"""

import base64
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

EXPECTED_ROWS = [(123456792, 1152921504606846976)]
FILE_BYTES = base64.b64decode("""
UEFSMRUAFRQVFCwVAhUAFQYVBhwAAAACAAAAAgGjeetMFQAVHBUcLBUCFQAVBhUGHAAAAAIAAAACAQAAAAAAALBDFQQZPDUAGAZzY2hlbWEVBA
AVCCUCGAZzaW5nbGUAFQolAhgEd2lkZQAWAhkcGSwmABwVCBklBgAZGAZzaW5nbGUVABYCFjoWOiYISRwVABUAFQIAPCkGGSYAAgAAACYAHBUK
GSUGABkYBHdpZGUVABYCFkIWQiZCSRwVABUAFQIAPCkGGSYAAgAAABZ8FgImCBZ8ACggcGFycXVldC1jcHAtYXJyb3cgdmVyc2lvbiAyNS4wLj
AZLBwAABwAAAC/AAAAUEFSMQ==
""")

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    type_name = "bigint" if IS_CONTROL else "numeric"
    connection.execute(f"CREATE TABLE amounts (single {type_name}, wide {type_name})")
    path = cluster.directory.parent / "amounts.parquet"
    path.write_bytes(FILE_BYTES)
    process = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), "--batch-id", "amounts", str(path)],
        capture_output=True,
        text=True,
        timeout=120,
    )
    print(process.stdout + process.stderr, end="")
    rows = connection.execute("SELECT single, wide FROM amounts").fetchall()
report_result(
    rows == EXPECTED_ROWS or (process.returncode != 0 and not rows),
    f"expected {EXPECTED_ROWS}; observed exit code {process.returncode} and {rows}",
)
