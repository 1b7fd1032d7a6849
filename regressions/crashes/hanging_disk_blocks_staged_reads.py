"""One node whose disk hangs blocks a small transaction that reads its staged writes.

Promise: when a node's disk fails or is slow, "loads continue, provided that the other replicas are healthy"
(docs/operations.md, "A node's disk fails").
Trigger: each fsync of one of four nodes blocks. A transaction inserts orders and deletes a customer, which stages the
orders, and then updates a table without a primary key twice.
With --control, the node is paused instead, so that it fails as a whole.
"""
import threading
import time

from harness import IS_CONTROL, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 120
TRANSACTION = """BEGIN; INSERT INTO orders SELECT g, g FROM generate_series(1, 100) g; DELETE FROM customers WHERE id = 0;
    UPDATE visits SET duration = duration + 1; UPDATE visits SET duration = duration + 1; COMMIT"""

with start_isolated_cluster(4, 8, 1) as cluster, cluster.open_connection() as connection, cluster.open_connection() as writer:
    connection.execute("""
        CREATE TABLE customers (id int PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE orders (id int PRIMARY KEY, customer_id int) COLOCATE WITH customers (customer_id);
        CREATE TABLE visits (id int, duration int) DISTRIBUTED BY (id);
        INSERT INTO customers SELECT generate_series(0, 100);
        INSERT INTO visits SELECT g, 0 FROM generate_series(1, 100) g""")
    node, outcomes = cluster.nodes[0], []
    with cluster.pause_process(node) if IS_CONTROL else cluster.inject_system_calls(node, "fsync,fdatasync", "delay_enter=600s"):
        thread = threading.Thread(target=lambda: outcomes.append(execute_statement(writer, TRANSACTION)), daemon=True)
        start_time = time.monotonic()
        thread.start()
        thread.join(TIMEOUT_SECONDS)
        outcome, elapsed_seconds = outcomes[0] if outcomes else "still running", time.monotonic() - start_time
    thread.join(30)
    report_result(outcome == "committed",
                  f"expected: the transaction commits within {TIMEOUT_SECONDS} s; observed: {outcome} after {elapsed_seconds:.1f} s")
