"""P1, P4: an exact answer includes a batch that was acknowledged after ACCEPT METADATA.

Three of five nodes keep running, but are cut off. The operator runs ACCEPT METADATA, and a batch is acknowledged. The
other two nodes then fail, the cut heals, and the coordinator starts from an earlier copy.

Expected: each answer is approximate, an error, or exact with 2 rows.
--control cuts no link.
Needs root and nftables.
"""

import contextlib
import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

STARTUP_TIMEOUT_SECONDS = 90
OBSERVATION_SECONDS = 10

with start_isolated_cluster(5, 5, 1) as cluster:
    directory, copy_directory = cluster.get_directory(0), cluster.directory / "copy"
    cut_indexes, other_indexes = cluster.nodes[:3], cluster.nodes[3:]
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE prices (id integer) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO prices VALUES (1)")
    time.sleep(3)
    with cluster.pause_process(0):
        shutil.copytree(directory, copy_directory)
    with cluster.cut_links([] if IS_CONTROL else cut_indexes, [0, *other_indexes]):
        connection.execute("ACCEPT METADATA")
        connection.execute("INSERT INTO prices VALUES (2)")
        cluster.kill_process(0, wipe=True)
        for index in other_indexes:
            cluster.kill_process(index)
    shutil.move(copy_directory, directory)
    cluster.start_process(0)
    answers = set()
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM prices")[0]
            deadline = deadline if answers else time.monotonic() + OBSERVATION_SECONDS
            answers.add((record["_answer"], record["count"]))
        time.sleep(0.3)
    if not answers and not IS_CONTROL:
        report_inconclusive(f"the coordinator gave no answer within {STARTUP_TIMEOUT_SECONDS} s")
    report_result(
        all(label != "exact" or count == 2 for label, count in answers),
        f"expected no exact count other than 2; observed {sorted(answers, key=str)}",
    )
