"""LOAD-1a, STO-5; CHANGELOG: "A batch is refused if its replicas lack the space to apply it."

An UPDATE of 40 parents displaces their 2,000 children, which have 13 MB of notes while the other children have none. The space check
counts each with the mean size in its segment, 1% of its real size. Each replica has 5 MB free. The UPDATE is acknowledged, and then no
table can be read.

Expected: whether or not the UPDATE commits, an exact query of an unrelated table succeeds.
--control leaves all of the disks' space free.
"""
import contextlib
import random

from harness import IS_CONTROL, copy_rows, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

FREE_BYTES, CUSTOMER_COUNT, UPDATED_COUNT, ORDER_COUNT = 5_000_000, 4000, 40, 200_000

with start_isolated_cluster(2, 2, 1, disk_mib=200) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as stack:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s';"
                       "CREATE TABLE stores (id int PRIMARY KEY) DISTRIBUTED BY (id);"
                       "CREATE TABLE customers (id bigint PRIMARY KEY, segment text) DISTRIBUTED BY (id);"
                       "CREATE TABLE orders (order_id bigint PRIMARY KEY, id bigint REFERENCES customers, note text)"
                       "  COLOCATE WITH customers (id);"
                       "INSERT INTO stores SELECT generate_series(1, 100)")
    generator = random.Random(1)
    copy_rows(connection, "customers", ((key, "retail") for key in range(CUSTOMER_COUNT)))
    copy_rows(connection, "orders", ((key, key % CUSTOMER_COUNT, generator.randbytes(3200).hex() if key % CUSTOMER_COUNT < UPDATED_COUNT else None)
                                     for key in range(ORDER_COUNT)))
    # A deleted staged file occupies the disk until its process unmaps it, so it could free space during the UPDATE.
    for node in cluster.nodes:
        cluster.kill_process(node)
        cluster.start_process(node)
    if not cluster.wait_until_healthy() or execute_statement(connection, "INSERT INTO stores VALUES (0)") != "committed":
        report_inconclusive("the nodes did not restart")
    for node in [] if IS_CONTROL else cluster.nodes:
        stack.enter_context(cluster.fill_disk(node, FREE_BYTES))
    outcome = execute_statement(connection, f"UPDATE customers SET segment = 'wholesale' WHERE id < {UPDATED_COUNT}")
    is_readable = cluster.wait_until_healthy(15) and execute_statement(connection, "SELECT sum(id % 7) FROM stores") == "committed"
    report_result(is_readable, f"UPDATE: {outcome}; the unrelated table is readable: {is_readable}")
