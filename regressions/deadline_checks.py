"""Functions that the scripts about deadlines share."""
import contextlib
import os
import subprocess
import time

import psycopg
from harness import IS_CONTROL, fetch_records


def run_query(connection, sql):
    """Returns the label or the error, and the response time in seconds."""
    start_time = time.monotonic()
    try:
        outcome = fetch_records(connection, sql)[0]["_answer"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {str(error).splitlines()[0]}"
    return outcome, round(time.monotonic() - start_time, 2)


def is_answered(result, deadline):
    return result[0] in ("exact", "approximate") and result[1] < deadline + 0.25


@contextlib.contextmanager
def start_competitors():
    """Yields a core on which 30 processes spin. A node on that core is slow, but answers pings."""
    core = max(os.sched_getaffinity(0))
    competitors = [subprocess.Popen(["timeout", "150", "sh", "-c", "while :; do :; done"],
                                    preexec_fn=lambda: os.sched_setaffinity(0, {core})) for _ in range(30)]
    try:
        yield core
    finally:
        for competitor in competitors:
            competitor.terminate()


def set_cores(process, cores):
    for thread_id in os.listdir(f"/proc/{process['pid']}/task") if not IS_CONTROL else []:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)
