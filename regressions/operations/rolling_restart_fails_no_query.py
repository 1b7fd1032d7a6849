"""P1: a coordinator drains on SIGTERM, and a rolling restart fails no query.

Expected: a session ends with 57P01 between two queries, every process
gets a new pid, and every exact query that a coordinator accepts returns the right count.
--control restarts nothing.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

OPTIONS = "-c cohash.deadline=120s -c cohash.answer_mode=exact"
ROW_COUNT = 1000

with start_cluster(2, 4, 3) as cluster, ThreadPoolExecutor() as executor:
    writer = cluster.open_connection(options=OPTIONS, connect_timeout=120)
    writer.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    writer.execute(f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT})")
    original_pids = {process["pid"] for process in cluster.list_processes()}
    restart = executor.submit(cluster.run_command, *(["wait"] if IS_CONTROL else ["restart", "--rolling"]))
    counts, errors = [], []
    for coordinator_index in itertools.takewhile(lambda _: not restart.done(), itertools.cycle(range(3))):
        try:
            connection = cluster.open_connection(coordinator_index, options=OPTIONS)
        except psycopg.OperationalError:
            continue
        try:
            while not restart.done():
                counts.append(connection.execute("SELECT count(*) FROM sales WHERE id % 7 < 7").fetchall()[0][0])
                time.sleep(0.02)
        except psycopg.Error as error:
            errors.append(error.sqlstate or str(error))
    restart.result()
    retained_pids = original_pids & {process["pid"] for process in cluster.list_processes()}
report_result(
    set(counts) == {ROW_COUNT} and (not errors if IS_CONTROL else set(errors) == {"57P01"} and not retained_pids),
    f"{len(counts)} queries returned {set(counts)}; errors: {errors}; retained pids: {retained_pids}",
)
