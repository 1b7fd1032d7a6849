"""FAIL-1a, WRITE-3: if a node fails, another replica runs its partitions of a large write.

Another trigger of hanging_disk_blocks_large_write.py. Each fsync of one of four nodes blocks. A large write with a broadcast
of 36 MB is hedged and commits, but its canceled job stays blocked on that node. The same role then runs a second such write
through the other coordinator, which does not suspect the node.

Expected: the second write commits too.
With the bug, the node defers its job with 53400, since the blocked job holds the role's share for fragments. The coordinator
counts that as no failure and no stall, and sends the job to the same node again without a limit.
--control uses a broadcast of 3 MB.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 90
DOCUMENT_COUNT = 2_000 if IS_CONTROL else 24_000
QUERY = "SELECT l.line_id, d.id FROM lines l JOIN documents d ON d.body LIKE l.line_id || '%' WHERE l.line_id % 100000 < 10"
OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=300s"

with ThreadPoolExecutor() as executor, start_isolated_cluster(4, 4, 2) as cluster:
    connections = [cluster.open_connection(index, options=OPTIONS) for index in cluster.coordinators]
    connections[0].execute(
        "CREATE TABLE lines (line_id bigint PRIMARY KEY) DISTRIBUTED BY (line_id);"
        "CREATE TABLE documents (id int PRIMARY KEY, body text) DISTRIBUTED BY (id);"
        "CREATE TABLE matches (line_id bigint, id int) DISTRIBUTED BY (line_id)"
    )
    connections[0].execute("INSERT INTO lines SELECT a * 1000 + b FROM generate_series(0, 1999) a, generate_series(0, 999) b")
    connections[0].execute(f"INSERT INTO documents SELECT i, left(repeat(md5(i::text), 48), 1500) FROM generate_series(1, {DOCUMENT_COUNT}) i")
    time.sleep(3)
    outcomes = []
    with cluster.inject_system_calls(cluster.nodes[0], "fsync,fdatasync", "delay_enter=600s"):
        time.sleep(3)
        for connection in connections:
            start_time = time.monotonic()
            statement = executor.submit(execute_statement, connection, f"INSERT INTO matches {QUERY}")
            wait([statement], TIMEOUT_SECONDS)
            outcomes.append(statement.result() if statement.done() else "still running")
            print(f"{outcomes[-1]} after {time.monotonic() - start_time:.0f} s")
            if outcomes[0] != "committed":
                report_inconclusive(f"the outcome of the first write is {outcomes[0]}")
    report_result(outcomes[1] == "committed", f"expected two commits within {TIMEOUT_SECONDS} s each; observed {outcomes}")
