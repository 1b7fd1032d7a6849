"""P2, INT-1, INT-4 (docs/accuracy.md; docs/internals/estimation.md, "Overview"): under random node failures, the intervals
of every query contain the true value at least 93% of the time.

Trigger: a table is distributed by store. It has five large stores and four outlets with 1% as many rows, and a query adds up the
sales of the outlets. Two of five nodes are killed. Each of 300 tables has its own random store ids, so each is an
independent draw of the missing stores. If only outlets are missing, the missing share of the rows is under 1.6%, although
each store is missing with a probability of about 20%.

With --control the outlets are as large as the other stores.
"""

import itertools
import random
import time

from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, contains_value, open_session

TABLE_COUNT = 300
PARTITION_COUNT = 50
LARGE_STORE_COUNT = 5
OUTLET_COUNT = 4
LARGE_ROW_COUNT = 400
OUTLET_ROW_COUNT = LARGE_ROW_COUNT if IS_CONTROL else 4
# With 300 independent draws and a true coverage of 93%, a result below this has a probability under 2e-4.
MIN_COVERAGE = 0.87

generator = random.Random(SEED)
expected_totals = []
with start_cluster(5, PARTITION_COUNT, 1, "--max-heap", 1024) as cluster, open_session(cluster) as connection:
    for table_index in range(TABLE_COUNT):
        store_ids = generator.sample(range(1000000), LARGE_STORE_COUNT + OUTLET_COUNT)
        sales = [
            (store_id, is_outlet, generator.randrange(10, 20))
            for store_id, is_outlet in zip(store_ids, itertools.chain([True] * OUTLET_COUNT, itertools.repeat(False)))
            for _ in range(OUTLET_ROW_COUNT if is_outlet else LARGE_ROW_COUNT)
        ]
        expected_totals.append(sum(amount for _, is_outlet, amount in sales if is_outlet))
        connection.execute(
            f"CREATE TABLE sales_{table_index} (store_id integer, is_outlet boolean, amount integer) DISTRIBUTED BY (store_id)"
        )
        with connection.cursor().copy(f"COPY sales_{table_index} FROM STDIN") as copy:
            copy.write("".join(f"{store_id}\t{is_outlet}\t{amount}\n" for store_id, is_outlet, amount in sales))
    for node in cluster.list_processes("node")[:2]:
        cluster.kill_process(node)
    time.sleep(2)
    rows = [
        fetch_records(connection, f"SELECT sum(amount) AS value FROM sales_{table_index} WHERE is_outlet")[0]
        for table_index in range(TABLE_COUNT)
    ]

included_count = rows[-1]["_partitions_included"]
if not 0.75 <= included_count / PARTITION_COUNT <= 0.92:
    report_inconclusive(f"{included_count} of {PARTITION_COUNT} partitions responded")
misses = [(row, expected) for row, expected in zip(rows, expected_totals) if not contains_value(row, "value", expected)]
example = "".join(
    f"; for example {row['value']} [{row['value_low']}, {row['value_high']}] {row['_status']}, for a true {expected}"
    for row, expected in misses[:1]
)
report_result(
    TABLE_COUNT - len(misses) >= MIN_COVERAGE * TABLE_COUNT,
    "expected: at least 93% of the intervals contain the true value\n"
    f"observed: with {included_count} of {PARTITION_COUNT} partitions, {TABLE_COUNT - len(misses)} of {TABLE_COUNT} do{example}",
)
