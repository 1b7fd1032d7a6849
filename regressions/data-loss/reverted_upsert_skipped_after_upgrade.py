"""`cohash load --upsert DIRECTORY` skips changed files if an earlier release once loaded the same bytes.

Promise (CLI-8, STO-1; docs/cli.md): files that changed back to an earlier content are loaded again with `--upsert`.

Trigger: a daily job overwrites `export/prices.csv` and repeats one command. The price is 10.00 under the release
of format 2, and after the upgrade 8.00 and then 10.00 again. The control upgrades before the first load.

Expected: the table has the price of the last file, or a nonzero exit code.
"""

import os
import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

PREVIOUS_RELEASE = os.environ.get("COHASH_FORMAT_2")
PRICES = ["10.00", "8.00", "10.00"]

if not PREVIOUS_RELEASE:
    report_inconclusive("COHASH_FORMAT_2 must name the bin/cohash of the release of format 2")

with start_cluster(2, 4, executable=PREVIOUS_RELEASE) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE prices (id integer PRIMARY KEY, price numeric(8,2)) DISTRIBUTED REPLICATED")
    export_directory = cluster.directory.parent / "export"
    export_directory.mkdir()
    for index, price in enumerate(PRICES):
        if index == (0 if IS_CONTROL else 1):
            cluster.run_command("stop")
            cluster.executable = COHASH
            cluster.run_command("start")
        (export_directory / "prices.csv").write_text(f"id,price\n1,{price}\n")
        command = [cluster.executable, "load", "--url", cluster.get_url(), "--upsert", export_directory]
        loader = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if loader.returncode != 0 and index < len(PRICES) - 1:
            report_inconclusive(f"load {index} failed: {loader.stderr}")
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    stored_prices = [row[0] for row in connection.execute("SELECT price::text FROM prices")]
report_result(
    stored_prices == PRICES[-1:] or (loader.returncode != 0 and not IS_CONTROL),
    f"exit code {loader.returncode}; stored {stored_prices}, expected {PRICES[-1:]}",
)
