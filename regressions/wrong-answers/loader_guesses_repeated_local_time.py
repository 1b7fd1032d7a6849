"""`cohash load --time-zone` guesses the instant of a local time that occurs twice.

Promise (CLI-5): where a value has two readings, the loader stops and names it.

Trigger: hourly rows in local time across the end of daylight saving time in Europe/Paris, so
02:00 occurs twice. The control writes the offsets of those two rows.

Expected: four consecutive hours, or a nonzero exit code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

SUMMER_OFFSET, WINTER_OFFSET = ("+02", "+01") if IS_CONTROL else ("", "")
TIMES = ["01:00", "02:00" + SUMMER_OFFSET, "02:00" + WINTER_OFFSET, "03:00"]
TEXT = "sold_at\n" + "".join(f"2024-10-27 {time}\n" for time in TIMES)
EXPECTED_ROWS = [("23:00",), ("00:00",), ("01:00",), ("02:00",)]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE items (sold_at timestamptz)")
    input_path = cluster.directory.parent / "items.csv"
    input_path.write_bytes(TEXT.encode())
    loader = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), "--time-zone", "Europe/Paris", str(input_path)],
        capture_output=True,
        text=True,
        timeout=120,
    )
    stored_rows = connection.execute("SELECT to_char(sold_at, 'HH24:MI') FROM items ORDER BY sold_at").fetchall()
is_refused = loader.returncode != 0 and not stored_rows and not IS_CONTROL
report_result(
    is_refused or stored_rows == EXPECTED_ROWS,
    f"exit code {loader.returncode}; stored {stored_rows}, expected {EXPECTED_ROWS} or a refusal",
)
