"""docs/joins.md (Failures and deadlines): if a node is restarted, the exchanges of a query run again. If a partition
has no responsive replica, an exact query waits for it until its deadline, and then fails with 53000.

Trigger: both replicas of some partitions are killed, and start again while exact queries with exchanges wait for them.
--control kills no node.
"""

import collections
import concurrent.futures
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

ROW_COUNT = 450_000
KEY_COUNT = 90_000
CLIENT_COUNT = 6
RESTART_COUNT = 1 if IS_CONTROL else 6
SQL = "SELECT sum(position) FROM (SELECT row_number() OVER (PARTITION BY product_id ORDER BY line_id) AS position FROM lines) numbered"
EXPECTED_SUM = KEY_COUNT * (1 + 2 + 3 + 4 + 5)


def run_query(cluster, delay_seconds):
    """Returns the sum, or the SQLSTATE and the message of the error."""
    time.sleep(delay_seconds)
    try:
        with cluster.open_connection() as connection:
            connection.execute("SET cohash.answer_mode = exact")
            connection.execute("SET cohash.deadline = '40s'")
            return connection.execute(SQL).fetchone()[0]
    except psycopg.Error as error:
        return "53000" if error.sqlstate == "53000" else f"{error.sqlstate} ({str(error).splitlines()[0]})"


with start_isolated_cluster(4, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
    try:
        with cluster.open_connection() as connection:
            connection.execute("SET cohash.deadline = '40s'")
            connection.execute("CREATE TABLE lines (line_id int PRIMARY KEY, product_id int)")
            with connection.cursor().copy("COPY lines FROM STDIN") as copy:
                copy.write("".join(f"{row}\t{row % KEY_COUNT}\n" for row in range(ROW_COUNT)))
            replica_ids = connection.execute("SELECT * FROM cohash.partitions").fetchone()[1]
    except psycopg.Error as error:
        report_inconclusive(f"the load failed: {error}")
    if (healthy_result := run_query(cluster, 0)) != EXPECTED_SUM:
        report_inconclusive(f"without a fault, the query returned {healthy_result}")

    restarted_nodes = [] if IS_CONTROL else [cluster.nodes[node_id] for node_id in replica_ids]
    result_counts = collections.Counter()
    for _ in range(RESTART_COUNT):
        for node in restarted_nodes:
            cluster.kill_process(node)
        # The offsets spread the retries of the queries over time.
        futures = [executor.submit(run_query, cluster, 0.5 * index / CLIENT_COUNT) for index in range(CLIENT_COUNT)]
        time.sleep(2)
        for node in restarted_nodes:
            cluster.start_process(node)
        result_counts.update(future.result() for future in futures)
        if set(result_counts) - {EXPECTED_SUM, "53000"} or not cluster.wait_until_healthy(30):
            break
report_result(
    set(result_counts) <= {EXPECTED_SUM, "53000"},
    f"expected {EXPECTED_SUM} or 53000 from each query, observed {dict(result_counts)}",
)
