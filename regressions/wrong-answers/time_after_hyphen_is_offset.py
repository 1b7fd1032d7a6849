"""A time of day that follows its date after a hyphen is read as a UTC offset.

Promise (SQL-1, SQL-9, CLI-5): only a spelling with one reading is accepted. PostgreSQL 15 refuses both
values below.

Trigger: `20240131-10:30:00`, the timestamp format of the FIX protocol, and `2024-01-31-17:45`. COPY
loads them into a `timestamp` column, and `cohash load --time-zone Europe/Paris` into a `timestamptz`
column. The control has a space in place of the hyphen.

Expected: 10:30 and 17:45 in both tables, or errors.
"""

import contextlib
import subprocess

import psycopg
from harness import COHASH, IS_CONTROL, copy_rows, report_result, start_cluster

SEPARATOR = " " if IS_CONTROL else "-"
ROWS = [(1, f"20240131{SEPARATOR}10:30:00"), (2, f"2024-01-31{SEPARATOR}17:45")]
EXPECTED_TIMES = ["10:30", "17:45"]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("SET TIME ZONE 'Europe/Paris'")
    connection.execute("CREATE TABLE copied (id integer, trade_time timestamp)")
    connection.execute("CREATE TABLE loaded (id integer, trade_time timestamptz)")
    with contextlib.suppress(psycopg.DataError):
        copy_rows(connection, "copied", ROWS)
    input_path = cluster.directory.parent / "loaded.csv"
    input_path.write_text("id,trade_time\n" + "".join(f"{row_id},{text}\n" for row_id, text in ROWS))
    command = [COHASH, "load", "--url", cluster.get_url(), "--time-zone", "Europe/Paris", input_path]
    subprocess.run(command, capture_output=True, timeout=120)
    times_by_table = {
        table: [row[0] for row in connection.execute(f"SELECT to_char(trade_time, 'HH24:MI') FROM {table} ORDER BY id")]
        for table in ("copied", "loaded")
    }
report_result(
    all(times == EXPECTED_TIMES or not (times or IS_CONTROL) for times in times_by_table.values()),
    f"stored {times_by_table}, expected {EXPECTED_TIMES}",
)
