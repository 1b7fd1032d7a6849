"""LOAD-1a, STO-5; CHANGELOG: "A batch is refused if its replicas lack the space to apply it."

One COPY of 3 million narrow rows stages 5 MB, and its data files take 4 MB. Applying it also needs temporary files to sort each
partition's rows, which the space check omits. Each replica has 25 MB free. The COPY is acknowledged, and then no table can be read.

Expected: whether or not the COPY commits, an exact query of an unrelated table succeeds.
--control leaves all of the disks' space free.
"""
import contextlib

import psycopg
from harness import IS_CONTROL, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

FREE_BYTES, ROW_COUNT = 25_000_000, 3_000_000

with start_isolated_cluster(2, 2, 1, disk_mib=300) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as stack:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s';"
                       "CREATE TABLE stores (id int PRIMARY KEY) DISTRIBUTED BY (id);"
                       "CREATE TABLE visits (id int, day date) DISTRIBUTED BY (id);"
                       "INSERT INTO stores SELECT generate_series(1, 100)")
    for node in [] if IS_CONTROL else cluster.nodes:
        stack.enter_context(cluster.fill_disk(node, FREE_BYTES))
    try:
        with connection.cursor().copy("COPY visits FROM STDIN") as copy:
            copy.write("".join(f"{index % 1000}\t2024-01-0{index % 7 + 1}\n" for index in range(ROW_COUNT)))
        outcome = "committed"
    except psycopg.Error as error:
        outcome = error.sqlstate
    is_readable = cluster.wait_until_healthy(20) and execute_statement(connection, "SELECT sum(id % 7) FROM stores") == "committed"
    report_result(is_readable, f"COPY: {outcome}; the unrelated table is readable: {is_readable}")
