"""After the upgrade from 0.4.0, a stored view calls another function than before.

Promise (docs/sql.md): a view or function keeps calling the functions that it called at its creation.

Trigger: the view calls both public.sign(integer) and the built-in sign. With `--control` it calls only the built-in.

Expected: the view has the same row before and after the upgrade.
"""
import os

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=60s"

if "COHASH_FORMAT_4" not in os.environ:
    report_inconclusive("COHASH_FORMAT_4 is not set")

with start_cluster(2, 8, 1, "--max-heap", 1024, executable=os.environ["COHASH_FORMAT_4"]) as cluster:
    with cluster.open_connection(options=OPTIONS) as connection:
        connection.execute("CREATE FUNCTION public.sign(x int) RETURNS int LANGUAGE sql RETURN -7")
        connection.execute(f"CREATE VIEW signs AS SELECT {'0' if IS_CONTROL else 'public.sign(1)'} AS a, sign(1) AS b")
        expected = connection.execute("SELECT * FROM signs").fetchall()
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")
    observed = cluster.open_connection(options=OPTIONS).execute("SELECT * FROM signs").fetchall()
report_result(observed == expected, f"expected {expected}; observed {observed}")
