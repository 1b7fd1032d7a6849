"""`cohash load` expands a spreadsheet's `1.23457E+11` in a Parquet string column to 123457000000.

Promise (CLI-5, CLI-6): that text in an exact column needs `--round`, and Parquet "values get the same
checks as CSV values".

Trigger: a CSV export that was converted to Parquet with string columns, here by pyarrow. The control
loads the same text from a CSV file.

Expected: a nonzero exit code and no row.
"""

import base64
import gzip
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

# pyarrow.table({"account_id": ["1.23457E+11"]})
PARQUET_GZIP_BASE64 = """
H4sIAAAAAAAC/wtwDDIUZRDVEtXSEWUCMthE2WQYGBiYQJiRG0ga6hkZm5iau2obGoqySOqYMkiwFSdnpOYmijIxiPKoMklwJSYn55fmlcRnpqgy+IA0
izFJykjKqDHIiPJIqrIxSCIrEQXKigWIBahxeMoArWMAmmIjJibJJqkGthMoxaTGIRbAoKFQkFhUWJpaoptcUKCbWFSUX65QllpUnJmfp2BkqmegZyAp
A7JrChAHAP0AAGCCTEzIAAAA
"""

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE accounts (account_id bigint)")
    input_path = cluster.directory.parent / ("accounts.csv" if IS_CONTROL else "accounts.parquet")
    input_path.write_bytes(
        b"account_id\n1.23457E+11\n" if IS_CONTROL else gzip.decompress(base64.b64decode(PARQUET_GZIP_BASE64))
    )
    loader = subprocess.run([COHASH, "load", "--url", cluster.get_url(), input_path], capture_output=True, timeout=120)
    values = [row[0] for row in connection.execute("SELECT account_id FROM accounts")]
report_result(loader.returncode != 0 and not values, f"exit code {loader.returncode}; stored {values}")
