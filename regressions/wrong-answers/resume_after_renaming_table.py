"""Repeating a directory load after its table was renamed stores the rows twice, with exit code 0.

Promise (CLI-8): repeating the command resumes. Release bb043029 skipped the directory.

Trigger: `sales` is renamed to `revenue`, and so is sales.csv, whose name selects the table. The
control renames nothing.

Expected: the table has one row, or the command exits with a nonzero code.
"""
import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster


def run_loader(cluster, directory):
    process = subprocess.run([COHASH, "load", "--url", cluster.get_url(), str(directory)],
                             capture_output=True, text=True, timeout=120)
    print(process.stdout + process.stderr, end="")
    return process.returncode


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (day integer, amount integer)")
    directory = cluster.directory.parent / "day-1"
    directory.mkdir()
    (directory / "sales.csv").write_text("day,amount\n1,100\n")
    if run_loader(cluster, directory) != 0:
        report_inconclusive("the first load failed")
    table_name = "sales" if IS_CONTROL else "revenue"
    if not IS_CONTROL:
        connection.execute("ALTER TABLE sales RENAME TO revenue")
        (directory / "sales.csv").rename(directory / "revenue.csv")
    exit_code = run_loader(cluster, directory)
    row_count = connection.execute(f"SELECT count(*) FROM {table_name}").fetchone()[0]
report_result(row_count == 1, f"exit code {exit_code}; {row_count} rows, expected 1")
