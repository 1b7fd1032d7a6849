"""A role that can read and insert into a table sees masked values in the paths of the load history.

Promise (docs/privileges.md, "Earlier load versions"): a grant does not reveal values that were masked or deleted before it.

Trigger: a directory `salary=52000` is loaded, the salary is overwritten and purged, and then a role gets SELECT and INSERT.
`--control` grants only SELECT.

Expected: `cohash.loaded_files` does not show the salary to that role.
"""
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    admin = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    admin.execute("CREATE TABLE staff (id integer, salary integer) DISTRIBUTED BY (id)")
    partition_directory = cluster.directory.parent / "salary=52000"
    partition_directory.mkdir()
    (partition_directory / "staff.csv").write_text("id\n1\n")
    subprocess.run([COHASH, "load", "--url", cluster.get_url(), partition_directory], check=True, capture_output=True, timeout=120)
    admin.execute("UPDATE staff SET salary = 0")
    admin.execute("PURGE DELETED ROWS")
    admin.execute("CREATE ROLE clerk PASSWORD 'secret'")
    admin.execute(f"GRANT {'SELECT' if IS_CONTROL else 'SELECT, INSERT'} ON staff TO clerk")
    with cluster.open_connection(user="clerk", password="secret") as clerk:
        locations = clerk.execute("SELECT location FROM cohash.loaded_files").fetchall()

report_result("salary=52000" not in str(locations), f"expected: no path with the salary; observed: {locations}")
