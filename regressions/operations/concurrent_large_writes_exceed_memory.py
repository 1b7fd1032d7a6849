"""Valid large writes of one role fail with 54000, although each fits into the memory of the nodes.

Promise (docs/loading.md): a large write can write any number of rows, and fails only for a conflict or a listed limit.

Trigger: 16 sessions each run a CREATE TABLE AS with a broadcast of 10 MB, on nodes with heaps of 512 MiB. `--control` runs them one at a time.

Expected: every statement commits, and every table has the rows of the query.
"""

import collections
import concurrent.futures

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

SESSION_COUNT = 16
QUERY = "SELECT l.line_id, d.id FROM lines l JOIN documents d ON d.body LIKE '%' || l.amount || '%' WHERE l.line_id < 1100"
OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=300s"

with start_cluster(2, 4, 1, "--max-heap", 512) as cluster, cluster.open_connection(options=OPTIONS) as admin:
    admin.execute(
        "CREATE TABLE lines (line_id bigint PRIMARY KEY, amount int) DISTRIBUTED BY (line_id);"
        "CREATE TABLE documents (id int PRIMARY KEY, body text) DISTRIBUTED BY (id)"
    )
    admin.execute(
        "INSERT INTO lines SELECT i, 100 + i * 7919 % 99991 FROM"
        " (SELECT a * 1000::bigint + b AS i FROM generate_series(1, 500) a, generate_series(0, 999) b) s"
    )
    admin.execute("INSERT INTO documents SELECT i, left(repeat(md5(i::text), 48), 1500) FROM generate_series(1, 6600) i")
    expected_row_count = admin.execute(f"SELECT count(*) FROM ({QUERY}) matches").fetchone()[0]

    def create_table(index: int) -> tuple[str, int | None]:
        with cluster.open_connection(options=OPTIONS) as connection:
            outcome = execute_statement(connection, f"CREATE TABLE matches_{index} AS {QUERY}")
            return outcome, connection.execute(f"SELECT count(*) FROM matches_{index}").fetchone()[0] if outcome == "committed" else None

    with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else SESSION_COUNT) as executor:
        outcomes = collections.Counter(executor.map(create_table, range(SESSION_COUNT)))
report_result(set(outcomes) == {("committed", expected_row_count)}, f"expected {expected_row_count} rows in each table; observed {dict(outcomes)}")
