"""A read_only role commits a load version under a batch id, and the loader's batch of that id gets 23505.

With --control, the read_only role sets no batch id.
"""
import contextlib

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as admin:
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY)")
    admin.execute("CREATE ROLE analyst PASSWORD 'analyst-password' IN ROLE analysts")
    with cluster.open_connection(user="analyst", password="analyst-password") as analyst:
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            analyst.execute("INSERT INTO sales VALUES (0)")
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege), analyst.transaction():
            if not IS_CONTROL:
                analyst.execute("SET LOCAL cohash.batch_id = 'sales-1'")
            analyst.execute("ALTER ROLE analyst SET cohash.deadline = '2s'")
    try:
        with admin.transaction():
            admin.execute("SET LOCAL cohash.batch_id = 'sales-1'")
            admin.execute("INSERT INTO sales VALUES (1)")
        outcome = "committed"
    except psycopg.errors.UniqueViolation as error:
        outcome = f"{error.sqlstate}: {error.diag.message_primary}"
    ids = [row[0] for row in admin.execute("SELECT id FROM sales")]
    report_result(ids == [1], f"ids {ids}, expected [1]; first load: {outcome}")
