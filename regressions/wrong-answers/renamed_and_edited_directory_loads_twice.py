"""A loaded directory that has both another name and another largest file is loaded again as new data.

Promise (P4): the loader stores no row twice.

Trigger: day-1 is renamed, and a row is appended to its largest file. `--control` leaves out the rename.

Expected: the table has the row of the unchanged file once.
"""
import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (sale_id integer)")
    directory = cluster.directory.parent / "history" / "day-1"
    directory.mkdir(parents=True)
    (directory / "sales.1.csv").write_text("sale_id\n1\n")
    (directory / "sales.2.csv").write_text("sale_id\n2\n7\n")
    command = [COHASH, "load", "--url", cluster.get_url(), str(directory.parent)]
    if subprocess.run(command, timeout=120).returncode != 0:
        report_inconclusive("the first load failed")
    (directory / "sales.2.csv").write_text("sale_id\n2\n7\n4\n")
    if not IS_CONTROL:
        directory.rename(directory.with_name("day-1-corrected"))
    exit_code = subprocess.run(command, timeout=120).returncode
    row_count = connection.execute("SELECT count(*) FROM sales WHERE sale_id = 1").fetchone()[0]
report_result(row_count == 1, f"exit code {exit_code}; the row is stored {row_count} times, expected once")
