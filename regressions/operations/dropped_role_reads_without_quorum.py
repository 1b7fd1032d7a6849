"""A coordinator without a quorum serves a role for ever, although it may have been dropped.

Promise (SEC-4): a dropped role loses its access. A coordinator that cannot learn of a drop serves a role for two minutes at most.

Trigger: two of three coordinators are paused, which the third cannot tell from being cut off. The control pauses none.

Expected: the role reads for at least 100 s, and is refused with 57P03 within 130 s. The role admin still reads, and so does
the other once the quorum is back.
"""
import time

import psycopg
from harness import IS_CONTROL, pause_processes, report_result, start_cluster


def can_read(connection: psycopg.Connection) -> bool:
    try:
        return connection.execute("SELECT count(*) FROM sales").fetchone() is not None
    except psycopg.errors.CannotConnectNow:
        return False


with start_cluster(coordinator_count=3) as cluster:
    admin = cluster.open_connection()
    admin.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    admin.execute("CREATE ROLE leaver PASSWORD 'secret' IN ROLE analysts")
    leaver = cluster.open_connection(user="leaver", password="secret")
    with pause_processes([] if IS_CONTROL else cluster.list_processes("coordinator")[1:]):
        start_time = time.monotonic()
        while can_read(leaver) and time.monotonic() - start_time < 130:
            time.sleep(1)
        read_seconds = time.monotonic() - start_time
        is_admin_served = can_read(admin)
    time.sleep(10)
    is_restored = can_read(leaver)
report_result((IS_CONTROL or 100 < read_seconds < 130) and is_admin_served and is_restored,
              f"the role read for {read_seconds:.0f} s; admin was served: {is_admin_served}; access returned: {is_restored}")
