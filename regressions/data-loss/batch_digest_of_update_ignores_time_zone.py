"""A write that reads tables is acknowledged as a resend, although it would store other values.

Promise (docs/loading.md): another batch under a committed id fails with 23505. docs/internals/transactions.md: a setting that
a write reads must have the same value. Another trigger of batch_digest_ignores_prepared_time_zone.

Trigger: under one batch id, two writes with the same text differ in the TimeZone of their PREPARE, in the session's
DateStyle, or in the pinned load version. `--control` gives the second write an id of its own.

Expected: the second write fails with 23505, or its value is stored.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=60s"


def commit_batch(cluster, batch_id, setup_sql, write_sql):
    with cluster.open_connection(options=OPTIONS) as session:
        for sql in setup_sql.split(";"):
            session.execute(sql)
        try:
            with session.transaction():
                session.execute(f"SET LOCAL cohash.batch_id = '{batch_id}'")
                session.execute(write_sql)
        except psycopg.Error as error:
            return error.sqlstate
    return "committed"


with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options=OPTIONS)
    connection.execute("CREATE TABLE offers (id int PRIMARY KEY, ends_at timestamptz, day date); INSERT INTO offers VALUES (1)")
    connection.execute("CREATE TABLE sales (id int); CREATE TABLE totals (row_count bigint)")
    versions = []
    for sale_id in (1, 2):
        connection.execute(f"INSERT INTO sales VALUES ({sale_id})")
        versions.append(connection.execute("SELECT max(load_version) FROM cohash.batches").fetchone()[0])
    # The setup, its two values, the write, and a query that is true once the second write is stored.
    cases = {
        "prepared time zone": ("SET TimeZone = '{}'; PREPARE p AS UPDATE offers SET ends_at = '2024-01-01 09:00'; RESET TimeZone",
                               ["UTC", "Asia/Tokyo"], "EXECUTE p", "SELECT ends_at = '2024-01-01 00:00+00' FROM offers"),
        "date order": ("SET DateStyle = 'ISO, {}'", ["MDY", "DMY"], "UPDATE offers SET day = '01/02/2024'",
                       "SELECT day = '2024-02-01' FROM offers"),
        "pinned version": ("SET cohash.load_version = {}", versions, "INSERT INTO totals SELECT count(*) FROM sales",
                           "SELECT max(row_count) = 2 FROM totals"),
    }
    lost_writes = []
    for name, (setup_sql, values, write_sql, check_sql) in cases.items():
        outcomes = [commit_batch(cluster, f"{name} {index if IS_CONTROL else 0}", setup_sql.format(value), write_sql)
                    for index, value in enumerate(values)]
        print(name, outcomes)
        if outcomes != ["committed", "23505"] and not connection.execute(check_sql).fetchone()[0]:
            lost_writes.append(name)
report_result(not lost_writes, f"acknowledged and not stored: {lost_writes}")
