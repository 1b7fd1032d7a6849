"""docs/internals/dispatch.md (Large results): an unreachable holder loses its results, its partitions are requested
again, and the merge restarts. docs/guarantees.md: an exact query with a deadline of 20 s is answered while each
partition has a healthy replica.

Trigger: the link between two of four nodes is cut, and those two are the only holders of a large grouping. The
coordinator and the other nodes reach both, and each of their partitions has a replica on another node.
--control cuts no link.
"""

import contextlib
import itertools
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

# With at most 100,000 rows for each node, a query asks only the two nodes that cover all partitions.
ROW_COUNT = 390_000
KEY_COUNT = 350_003
QUERY_COUNT_PER_LINK = 3 if IS_CONTROL else 12
SQL = """SELECT count(*), sum(a), sum(b), sum(c), sum(d), sum(e), sum(f), sum(g), sum(h) FROM (
           SELECT count(*) a, sum(amount) b, min(amount) c, max(amount) d, sum(line_id) e, min(line_id) f, max(line_id) g,
             sum(amount * amount) h FROM lines GROUP BY product_id) products"""

with start_isolated_cluster(4, 4, 1) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '20s'")
        connection.execute("CREATE TABLE lines (line_id int PRIMARY KEY, product_id bigint, amount bigint)")
        with connection.cursor().copy("COPY lines FROM STDIN") as copy:
            copy.write("".join(f"{row}\t{row * 7919 % KEY_COUNT}\t{row % 1000}\n" for row in range(ROW_COUNT)))
        replica_sets = [set(row[1]) for row in connection.execute("SELECT * FROM cohash.partitions")]
        for _ in range(3):
            start_time = time.monotonic()
            expected_row = connection.execute(SQL).fetchone()
            healthy_seconds = time.monotonic() - start_time
    except psycopg.Error as error:
        report_inconclusive(f"a statement failed without a fault: {error}")
    if expected_row[:2] != (KEY_COUNT, ROW_COUNT) or healthy_seconds > 4:
        report_inconclusive(f"without a fault, the query returned {expected_row[:2]} in {healthy_seconds:.1f} s")

    query_count = 0
    for first_id, second_id in itertools.combinations(range(4), 2):
        if {first_id, second_id} in replica_sets:
            continue
        with (
            contextlib.nullcontext()
            if IS_CONTROL
            else cluster.cut_links([cluster.nodes[first_id]], [cluster.nodes[second_id]])
        ):
            for _ in range(QUERY_COUNT_PER_LINK):
                query_count += 1
                start_time = time.monotonic()
                try:
                    observed = connection.execute(SQL).fetchone()
                except psycopg.Error as error:
                    observed = f"{error.sqlstate} ({str(error).splitlines()[0]})"
                if observed != expected_row:
                    report_result(
                        False,
                        f"expected the exact answer, which takes {healthy_seconds:.1f} s without a fault; with the link "
                        f"between nodes {first_id} and {second_id} cut, query {query_count} got {observed} "
                        f"after {time.monotonic() - start_time:.1f} s",
                    )
report_result(True, f"expected and observed {query_count} exact answers")
