"""`cohash load` drops the offset of a timestamp whose 17th character is the offset's colon.

Promise (CLI-5): an offset in a `timestamp` column stops the load, unless it is that of `--time-zone`.

Trigger: `1/3/2024 9:05-05:00` for a `timestamp` column. `1/13/2024 9:05-05:00` is refused. The
control has the same instant with the offset +00:00.

Expected: a nonzero exit code, or the time in UTC.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

TEXT = "sold_at\n" + ("1/3/2024 14:05+00:00\n" if IS_CONTROL else "1/3/2024 9:05-05:00\n")
EXPECTED_ROWS = [("2024-01-03 14:05:00",)]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE items (sold_at timestamp)")
    input_path = cluster.directory.parent / "items.csv"
    input_path.write_bytes(TEXT.encode())
    loader = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), "--date-order", "mdy", str(input_path)],
        capture_output=True,
        text=True,
        timeout=120,
    )
    stored_rows = connection.execute("SELECT sold_at::text FROM items").fetchall()
is_refused = loader.returncode != 0 and not stored_rows and not IS_CONTROL
report_result(
    is_refused or stored_rows == EXPECTED_ROWS,
    f"exit code {loader.returncode}; stored {stored_rows}, expected {EXPECTED_ROWS} or a refusal",
)
