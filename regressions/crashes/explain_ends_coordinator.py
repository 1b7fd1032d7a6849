"""DL-7 ("No query exhausts a process"): EXPLAIN of a plan with long constants must not end a coordinator.

A read_only role sends one EXPLAIN of 8 kB at a time, with up to 200 constants that fold to 1 MB each.
Each process has a heap of 1 GiB.

Expected: a plan, 53000 or 54000, and a running coordinator.
With the bug, the session formats the plan outside the memory pool and outside a query's computation.
--control runs the same queries without EXPLAIN.
"""

import os

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

os.environ["COHASH_JAVA_OPTIONS"] = "-Dcohash.maxHeapMib=1024"

with start_cluster(2, 8) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE numbers (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
        connection.execute("CREATE ROLE analyst PASSWORD 'analyst-password' IN ROLE analysts")
    outcomes = {}
    with cluster.open_connection(user="analyst", password="analyst-password") as connection:
        connection.execute("SET cohash.deadline = '30s'")
        for column_count in [150, 175, 200]:
            columns = ", ".join(f"CASE WHEN id = {key} THEN repeat('x', 1000000) END" for key in range(column_count))
            try:
                connection.execute(f"{'' if IS_CONTROL else 'EXPLAIN'} SELECT {columns} FROM numbers")
                outcomes[column_count] = "answered"
            except psycopg.Error as error:
                outcomes[column_count] = error.sqlstate or "connection lost"
                if connection.closed:
                    break
    has_exited = any("Terminating due" in path.read_text() for path in (cluster.directory / "logs").glob("*.log"))
report_result(not has_exited, f"outcomes by column count: {outcomes}; a process exited: {has_exited}")
