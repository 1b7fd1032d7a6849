"""`cohash load --no-header` splits a semicolon file at its decimal commas, and stores the cents as the price.

Promise (CLI-4, CLI-5): commas, semicolons, tabs and `|` need no option, and a value with two
readings stops the load.

Trigger: the rows `Apfel;1,50` and `Birne;12,25` without a header, under `--decimal-separator ,`.
The control has a header.

Expected: the prices 1.50 and 12.25, or a nonzero exit code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

TEXT = ("name;price\n" if IS_CONTROL else "") + "Apfel;1,50\nBirne;12,25\n"
OPTIONS = ["--decimal-separator", ",", *([] if IS_CONTROL else ["--no-header"])]
EXPECTED_ROWS = [("Apfel", "1.50"), ("Birne", "12.25")]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE items (name text, price numeric(8,2))")
    input_path = cluster.directory.parent / "items.csv"
    input_path.write_bytes(TEXT.encode())
    loader = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), *OPTIONS, str(input_path)],
        capture_output=True,
        text=True,
        timeout=120,
    )
    stored_rows = connection.execute("SELECT name, price::text FROM items ORDER BY name").fetchall()
is_refused = loader.returncode != 0 and not stored_rows and not IS_CONTROL
report_result(
    is_refused or stored_rows == EXPECTED_ROWS,
    f"exit code {loader.returncode}; stored {stored_rows}, expected {EXPECTED_ROWS} or a refusal",
)
