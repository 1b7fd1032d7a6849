"""`cohash load --upsert DIRECTORY` skips changed files if any earlier version had the same bytes.

Promise (CLI-8; docs/cli.md, "Since a directory was loaded: Its files changed: Loads it as a new batch").

Trigger: a daily job overwrites `export/prices.csv` and repeats one command. The price is 10.00, then
8.00, then 10.00 again. The control ends with 11.00.

Expected: the table has the price of the last file, or a nonzero exit code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

PRICES = ["10.00", "8.00", "11.00" if IS_CONTROL else "10.00"]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE prices (id integer PRIMARY KEY, price numeric(8,2)) DISTRIBUTED REPLICATED")
    export_directory = cluster.directory.parent / "export"
    export_directory.mkdir()
    for price in PRICES:
        (export_directory / "prices.csv").write_text(f"id,price\n1,{price}\n")
        command = [COHASH, "load", "--url", cluster.get_url(), "--upsert", export_directory]
        loader = subprocess.run(command, capture_output=True, text=True, timeout=120)
    stored_prices = [row[0] for row in connection.execute("SELECT price::text FROM prices")]
report_result(
    stored_prices == PRICES[-1:] or (loader.returncode != 0 and not IS_CONTROL),
    f"exit code {loader.returncode}; stored {stored_prices}, expected {PRICES[-1:]}",
)
