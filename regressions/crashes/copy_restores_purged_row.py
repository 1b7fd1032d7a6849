"""BAK-6: after PURGE DELETED ROWS, no data file holds a deleted row.

A row is deleted and purged while another connection inserts into a second table. No file has the
row afterwards. Node 1 then starts with an empty directory, and copies its replica from node 0.

Expected: no data file has the purged row.
With the bug, the copy includes a retained version that still has the run with the deleted row.
--control inserts nothing during the purge.
"""

import random
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

SECRET = "purged-row-7f3a9c1e5b"
OBSERVATION_SECONDS = 10
# An insert must be applied before the purge has rewritten the run.
MAX_ATTEMPT_COUNT = 4


def list_files_with_secret(cluster):
    paths = []
    for node in cluster.list_processes("node"):
        for path in Path(node["data_directory"]).rglob("*"):
            try:
                if path.is_file() and SECRET.encode() in path.read_bytes():
                    paths.append(str(path.relative_to(cluster.directory)))
            except FileNotFoundError:
                continue
    return paths


def insert_events(connection, count):
    for _ in range(count):
        connection.execute("INSERT INTO events VALUES (1)")


def purge_row(cluster, connection):
    connection.execute("CREATE TABLE people (id integer PRIMARY KEY, name text) DISTRIBUTED BY (id)")
    copy_rows(connection, "people", [(key, SECRET if key == 5 else f"name {key}") for key in range(400_000)])
    if not list_files_with_secret(cluster):
        report_inconclusive("no file has the row before its deletion")
    with cluster.open_connection() as writer_connection:
        insert_events(writer_connection, 5)
        connection.execute("DELETE FROM people WHERE id = 5")
        writer = threading.Thread(target=insert_events, args=(writer_connection, 0 if IS_CONTROL else 50))
        writer.start()
        connection.execute("PURGE DELETED ROWS")
        writer.join()


with start_cluster(2, 1) as cluster, cluster.open_connection() as connection:
    generator = random.Random(1)
    connection.execute("CREATE TABLE notes (id integer PRIMARY KEY, note text) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE events (id integer) DISTRIBUTED BY (id)")
    copy_rows(connection, "notes", ((key, generator.randbytes(100).hex()) for key in range(200_000)))
    # Leaves the notes in a file without unused bytes, which the later purge does not rewrite.
    copy_rows(connection, "events", [(key,) for key in range(5000)])
    connection.execute("PURGE DELETED ROWS")
    for _ in range(MAX_ATTEMPT_COUNT):
        purge_row(cluster, connection)
        if paths := list_files_with_secret(cluster):
            report_result(False, f"files with the row after the purge: {paths}")
        node = cluster.list_processes("node")[1]
        cluster.kill_process(node, wipe=True)
        cluster.start_process(node)
        cluster.run_command("wait")
        if paths := list_files_with_secret(cluster):
            break
        connection.execute("DROP TABLE people")
        connection.execute("PURGE DELETED ROWS")
    time.sleep(OBSERVATION_SECONDS if paths else 0)
    later_paths = list_files_with_secret(cluster)
    report_result(
        not paths, f"files with the purged row after the copy: {paths}; {OBSERVATION_SECONDS} s later: {later_paths}"
    )
