"""BAK-5: an interrupted restore can be repeated, and a damaged file is no longer reported once it is repaired.

A restore reports a damaged data file. The operator repeats the backup, which writes the damaged piece again (BAK-2),
and repeats the restore. After that, the backup directory is moved, the cluster restarts, and the restore is repeated.

Expected: each repetition reads the intact backup that it names, and the count is exact.
With the bug, the nodes keep reading the index file of the first RESTORE. The first repetition reports the same damage,
and the second never returns.
--control repairs the damaged file in place instead.
"""

import threading

import psycopg
from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result, start_cluster

ROW_COUNT = 6000
RESTORE_TIMEOUT_SECONDS = 30
OPTIONS = "-c cohash.deadline=10s"


def execute_with_timeout(connection: psycopg.Connection, sql: str) -> str:
    timer = threading.Timer(RESTORE_TIMEOUT_SECONDS, connection.cancel)
    timer.start()
    try:
        return execute_statement(connection, sql)
    finally:
        timer.cancel()


with start_cluster(2, 6, 1, "--max-heap", 512) as source, start_cluster(2, 6, 1, "--max-heap", 512) as target:
    backup_directory = source.directory.parent / "backup"
    source_connection, connection = source.open_connection(options=OPTIONS), target.open_connection(options=OPTIONS)
    source_connection.execute(f"CREATE TABLE sales AS SELECT id, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id")
    source_connection.execute(f"BACKUP TO '{backup_directory}'")
    data_file = min((backup_directory / "data").iterdir())
    intact_bytes = data_file.read_bytes()
    data_file.write_bytes(intact_bytes[:-1] + bytes([intact_bytes[-1] ^ 1]))
    if (outcome := execute_with_timeout(connection, f"RESTORE FROM '{backup_directory}'")) != "58030":
        report_inconclusive(f"the restore of the damaged backup ended with {outcome}, expected 58030")

    if IS_CONTROL:
        data_file.write_bytes(intact_bytes)
    source_connection.execute(f"BACKUP TO '{backup_directory}'")
    outcomes = [execute_with_timeout(connection, f"RESTORE FROM '{backup_directory}'")]

    source.run_command("stop")
    target.run_command("stop")
    moved_directory = backup_directory.rename(backup_directory.with_name("moved"))
    target.run_command("start")
    connection = target.open_connection(options=OPTIONS)
    outcomes.append(execute_with_timeout(connection, f"RESTORE FROM '{moved_directory}'"))
    record = fetch_records(connection, "SELECT count(*) FROM sales WHERE length(md5) = 32")[0]
report_result(
    outcomes == ["committed"] * 2 and (record["_answer"], record["count"]) == ("exact", ROW_COUNT),
    f"RESTORE from the new backup: {outcomes[0]}; from the moved directory: {outcomes[1]} (57014 is the timeout); "
    f"the count is {record['_answer']}",
)
