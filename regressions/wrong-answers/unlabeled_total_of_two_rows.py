"""CLI-5: a row of totals stops the load.

The total sums only two rows, and its label is no known word. With --control, the label is "Total".

Expected: the sum is 300.00, or the command exits with a nonzero code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact")
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE revenue (region text, amount numeric(10,2))")
    input_path = cluster.directory.parent / "revenue.csv"
    input_path.write_text(f"region,amount\nNorth,100\nSouth,200\n{'Total' if IS_CONTROL else 'Company'},300\n")
    loader = subprocess.run([COHASH, "load", "--url", cluster.get_url(), input_path], capture_output=True, timeout=120)
    total = connection.execute("SELECT sum(amount) FROM revenue").fetchone()[0]
report_result(loader.returncode != 0 or total == 300, f"exit code {loader.returncode}; sum {total}, expected 300.00")
