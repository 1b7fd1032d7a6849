"""CLI-4: spaces around every delimiter need no option, and are removed from every field.

Each line ends with a delimiter. With --control, the outer delimiters are omitted.

Expected: the values have no padding and a blank field is NULL, or the command exits with a nonzero code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

LINES = ["| id | name | city |", "| 1 | Ann | Rome |", "| 2 |     | Oslo |"]
EXPECTED = [(1, "Ann", "Rome"), (2, None, "Oslo")]

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE people (id integer, name text, city text)")
    input_path = cluster.directory.parent / "people.csv"
    input_path.write_text("".join((line.strip("|") if IS_CONTROL else line) + "\n" for line in LINES))
    loader = subprocess.run([COHASH, "load", "--url", cluster.get_url(), input_path], capture_output=True, timeout=120)
    rows = connection.execute("SELECT * FROM people ORDER BY id").fetchall()
report_result(loader.returncode != 0 or rows == EXPECTED, f"exit code {loader.returncode}; rows {rows}, expected {EXPECTED}")
