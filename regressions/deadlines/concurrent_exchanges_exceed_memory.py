"""P3: concurrent queries on a healthy cluster are answered, if each of them fits into the memory by itself.

Trigger: 48 clients send an exact join that runs in exchanges, to nodes with heaps of 256 MiB.

Expected: every query is answered within its deadline of 2 minutes. With the bug, some get 54000.
--control sends them one after another.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, copy_rows, execute_statement, report_inconclusive, report_result, start_cluster

CLIENT_COUNT = 48
QUERY = "SELECT count(*) FROM sales a JOIN sales b ON a.referrer_id = b.referrer_id JOIN sales c ON c.code = b.code"


def run_query(cluster):
    with cluster.open_connection() as connection:
        connection.execute("SET cohash.deadline = '2min'; SET cohash.answer_mode = exact")
        return execute_statement(connection, QUERY)


with start_cluster(4, 16, 1, "--max-heap", 256) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '2min'")
    connection.execute("CREATE TABLE sales (id integer, referrer_id integer, code integer) DISTRIBUTED BY (id)")
    copy_rows(connection, "sales", ((index, -index, 3 * index) for index in range(1_000_000)))
    if not any("exchange" in line.lower() for (line,) in connection.execute(f"EXPLAIN {QUERY}")):
        report_inconclusive("the plan has no exchange")
    with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as executor:
        outcomes = Counter(executor.map(run_query, [cluster] * CLIENT_COUNT))
report_result(set(outcomes) == {"committed"}, dict(outcomes))
