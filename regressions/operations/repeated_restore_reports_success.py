"""BAK-4: a repeated RESTORE "succeeds for as long as the cluster has just that backup's tables and rows".

A backup is restored while one node is down, which the command permits. Rows are then deleted
by mistake. The operator runs the same RESTORE again.

Expected: 55000, since the cluster has had a table; or success, with the backup's rows.
With the bug, it reports "restored load version N", and restores nothing.
Control: no node is down.
"""

import time

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 4) as source, source.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT generate_series(1, 1000)")
    backup_directory = source.directory.parent / "backup"
    connection.execute(f"BACKUP TO '{backup_directory}'")
    source.run_command("stop")
    with start_cluster(3, 4) as cluster, cluster.open_connection() as connection:
        if not IS_CONTROL:
            cluster.kill_process(cluster.list_processes("node")[0])
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute(f"RESTORE FROM '{backup_directory}'")
        time.sleep(8)
        connection.execute("DELETE FROM sales WHERE sale_id > 100")
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        try:
            connection.execute(f"RESTORE FROM '{backup_directory}'")
        except psycopg.Error as error:
            report_result(error.sqlstate == "55000", f"the second RESTORE failed with {error.sqlstate}: {error}")
        summary = list(notices)
        row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
report_result(
    row_count == 1000,
    f"the second RESTORE succeeded with {summary}; the table has {row_count} of the backup's 1000 rows",
)
