"""After any write without a batch id, every `cohash load` fails with a NullPointerException.

Promise (CLI-3, CLI-8): `cohash load` loads a valid file or directory.

Trigger: one plain INSERT, which `cohash.batches` lists with a NULL id. The control gives it an id.

Expected: the loader exits with 0, and the table has both rows.
"""
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY)")
    with connection.transaction():
        if IS_CONTROL:
            connection.execute("SET LOCAL cohash.batch_id = 'first'")
        connection.execute("INSERT INTO sales VALUES (1)")
    path = cluster.directory.parent / "sales.csv"
    path.write_text("id\n2\n")
    process = subprocess.run([COHASH, "load", "--url", cluster.get_url(), str(path)],
                             capture_output=True, text=True, timeout=120)
    print(process.stdout + process.stderr, end="")
    ids = [row[0] for row in connection.execute("SELECT id FROM sales ORDER BY id")]
report_result(process.returncode == 0 and ids == [1, 2], f"exit code {process.returncode}; ids {ids}, expected [1, 2]")
