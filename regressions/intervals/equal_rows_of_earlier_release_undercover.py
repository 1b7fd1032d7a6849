"""P2, INT-4: intervals allow for equal rows without a parent, whose statistics an earlier release stored.

Under the previous release (COHASH_FORMAT_4), a colocated table without a primary key gets guest sales and the sales of a split
key. Those of one product are equal, and so share a partition. With --control, each sale has a distinct receipt number.

Expected: after the upgrade, at least 93% of the intervals cover, both at once and after the replicas have measured the
families. With the bug, the manifest records each such sale as a family of one row.
"""

import os
import random
import time

from harness import COHASH, IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 100
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-8.
MIN_COVERAGE = 0.75
TABLE_NAMES = ["guest_sales", "split_sales"]

if "COHASH_FORMAT_4" not in os.environ:
    report_inconclusive("COHASH_FORMAT_4 must name the bin/cohash of a release with storage format 4")


def create_sales(special_key: int | None) -> list[tuple]:
    generator = random.Random(SEED)
    keys = [generator.randrange(1, 5000) for _ in range(20000)] + [special_key] * 10000
    return [(key, generator.randrange(20), 10, index if IS_CONTROL else 0) for index, key in enumerate(keys)]


def measure_lowest_coverage(connection) -> float:
    queries = [f"SELECT sum(amount) AS value FROM {name} WHERE product_id = 3" for name in TABLE_NAMES]
    return min(measure_coverage(connection, sql, 50, DRAW_COUNT)[0] for sql in queries) / DRAW_COUNT


with start_cluster(2, 100, executable=os.environ["COHASH_FORMAT_4"]) as cluster:
    with open_session(cluster) as connection:
        for name, special_key in zip(TABLE_NAMES, [None, 0]):
            connection.execute(f"CREATE TABLE {name}_customers (id bigint PRIMARY KEY) DISTRIBUTED BY (id) WITH (split_threshold = 1000)")
            connection.execute(
                f"CREATE TABLE {name} (customer_id bigint, product_id integer, amount integer, receipt_number integer)"
                f" COLOCATE WITH {name}_customers (customer_id)"
            )
            copy_rows(connection, f"{name}_customers", [(key,) for key in range(5000)])
            copy_rows(connection, name, create_sales(special_key))
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.start_process(*cluster.list_processes("coordinator"), *cluster.list_processes("node"))
    cluster.run_command("wait")
    with open_session(cluster) as connection:
        coverages = [measure_lowest_coverage(connection)]
        time.sleep(5)
        coverages.append(measure_lowest_coverage(connection))
report_result(min(coverages) >= MIN_COVERAGE, f"the lowest coverages after the upgrade are {coverages}")
