"""P3: a query that is too heavy for its deadline is answered from a sample of the buckets.

A release of storage format 1 (COHASH_FORMAT_1) loads two large partitions. After the upgrade, a limit on the file size
keeps the nodes from converting them to bucket order, as a nearly full disk would.

Expected: a query that needs many times its deadline for one partition has an approximate answer.
With the bug, an unconverted partition is read whole or not at all, and the query fails with 53000.
Control: the conversion succeeds.
"""

import os
import resource
import time

import psycopg
from harness import COHASH, IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

QUERY = f"SELECT count(*) FROM sales WHERE {'md5(' * 40}id::text{')' * 40} < '8'"
MAX_FILE_BYTES = 1 << 20

if "COHASH_FORMAT_1" not in os.environ:
    report_inconclusive("COHASH_FORMAT_1 must name the bin/cohash of a release with storage format 1")

with start_cluster(2, 2, executable=os.environ["COHASH_FORMAT_1"]) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
        with connection.cursor().copy("COPY sales FROM STDIN") as copy:
            copy.write("".join(f"{index}\n" for index in range(2_400_000)))
    cluster.run_command("wait")
    time.sleep(2)
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.start_process(*cluster.list_processes("coordinator"))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    if not IS_CONTROL:
        resource.setrlimit(resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, limits[1]))
    cluster.start_process(*cluster.list_processes("node"))
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    cluster.run_command("wait", timeout=120)
    with cluster.open_connection() as connection:
        connection.execute("SET cohash.deadline = '30s'")
        connection.execute("SELECT count(*) FROM sales WHERE id % 2 = 0")
        connection.execute("SET cohash.deadline = '1500ms'")
        for _ in range(10):
            try:
                outcome = fetch_records(connection, QUERY)[0]["_answer"]
                break
            except psycopg.errors.InsufficientResources as error:
                outcome = error.diag.message_primary
                time.sleep(1.5)
report_result(outcome in ("exact", "approximate"), outcome)
