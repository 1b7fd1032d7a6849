"""`cohash load` reads the offset of `10:00:00 GMT+01:00` as west of Greenwich.

Promise (CLI-5): where a value has two readings, the loader stops. It refuses `--time-zone GMT+01:00`
for that reason: "ISO 8601 counts east of Greenwich, and PostgreSQL west".

Trigger: the same zone at the end of a value, as Java's patterns `O` and `ZZZZ` write it, which count
east. The control writes the offsets without `GMT` or `UTC`.

Expected: 09:00 and 15:00 in UTC, or a nonzero exit code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

ZONES = ["+01:00", "-05"] if IS_CONTROL else ["GMT+01:00", "UTC-5"]
EXPECTED_VALUES = ["2024-01-31 09:00:00+00", "2024-01-31 15:00:00+00"]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE events (id integer, event_time timestamptz)")
    input_path = cluster.directory.parent / "events.csv"
    input_path.write_text(f"id,event_time\n1,2024-01-31 10:00:00 {ZONES[0]}\n2,2024-01-31 10:00:00 {ZONES[1]}\n")
    loader = subprocess.run([COHASH, "load", "--url", cluster.get_url(), input_path], capture_output=True, timeout=120)
    values = [row[0] for row in connection.execute("SELECT event_time::text FROM events ORDER BY id")]
report_result(
    values == EXPECTED_VALUES or (loader.returncode != 0 and not IS_CONTROL),
    f"exit code {loader.returncode}; stored {values}, expected {EXPECTED_VALUES}",
)
