"""BAK-1, LOAD-6: `INSERT ...; BACKUP TO ...`, sent as one query, backs up the inserted rows or fails.

Expected: 25001, as inside BEGIN, or 1,000 rows after the restore. With --control, the statements are sent
one by one.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

ROW_COUNT = 1000

with start_cluster(2, 4) as source, source.open_connection() as connection:
    backup_directory = source.directory.parent / "backup"
    connection.execute("CREATE TABLE sales (sale_id integer PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    statements = [f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT});",
                  f"BACKUP TO '{backup_directory}';"]
    try:
        for query in statements if IS_CONTROL else ["\n".join(statements)]:
            connection.execute(query)
    except psycopg.errors.ActiveSqlTransaction as error:
        report_result(True, f"refused: {error.diag.message_primary}")
    with start_cluster(2, 4) as target, target.open_connection() as target_connection:
        target_connection.execute(f"RESTORE FROM '{backup_directory}'")
        row_count = fetch_records(target_connection, "SELECT count(*) AS row_count FROM sales")[0]["row_count"]
report_result(row_count == ROW_COUNT, f"both statements succeeded; the backup has {row_count} of {ROW_COUNT} rows")
