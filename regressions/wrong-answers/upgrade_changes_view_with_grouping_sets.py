"""After the upgrade from 0.4.0, a view with ROLLUP fails or has other rows, since its keys are matched by new rules.

Promise (CHANGELOG.md): existing views keep their meaning. No upgrade step names this change.

Trigger: the select list spells a key differently from GROUP BY, as in substr and substring. `--control` has equal spellings.

Expected: both views have the same rows before and after the upgrade, and the first can be replaced.
"""
import os

import psycopg
from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=60s"


def read_views(connection):
    results = []
    for name in ["initials", "parities"]:
        try:
            results.append(connection.execute(f"SELECT * FROM {name} ORDER BY 1, 2").fetchall())
        except psycopg.Error as error:
            results.append(error.sqlstate)
    return results


if "COHASH_FORMAT_4" not in os.environ:
    report_inconclusive("COHASH_FORMAT_4 is not set")

INITIALS = "VIEW initials AS SELECT {}(name, 1, 1) AS initial, count(*) FROM items GROUP BY ROLLUP (substring(name, 1, 1))"
with start_cluster(2, 8, 1, "--max-heap", 1024, executable=os.environ["COHASH_FORMAT_4"]) as cluster:
    with cluster.open_connection(options=OPTIONS) as connection:
        connection.execute("CREATE TABLE items (id int, name text); INSERT INTO items VALUES (1, 'ab'), (2, 'cd'), (3, 'ae')")
        connection.execute("CREATE " + INITIALS.format("substring" if IS_CONTROL else "substr"))
        connection.execute(f"CREATE VIEW parities AS SELECT id, {'id % 2' if IS_CONTROL else 'mod(id, 2)'} AS parity, count(*)"
                           " FROM items GROUP BY ROLLUP (id % 2, id)")
        expected = read_views(connection)
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")
    connection = cluster.open_connection(options=OPTIONS)
    observed = read_views(connection)
    outcome = execute_statement(connection, "CREATE OR REPLACE " + INITIALS.format("substring"))
report_result(observed == expected and outcome == "committed", f"expected {expected}; observed {observed}; replacement: {outcome}")
