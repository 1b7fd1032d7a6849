"""PRIV-11 (docs/privileges.md, "Earlier load versions"): a grant does not reveal values that were masked before it.

Trigger: salaries are masked under storage format 2, which does not count removed rows. The cluster then runs release
0.4.0, which verifies its sums, and is upgraded again. A new role gets SELECT, and asks for max(salary) of a sample.
--control leaves out the masking: the table is loaded with salaries of 0.
"""

import os
import time

from harness import COHASH, IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster

if not {"COHASH_FORMAT_2", "COHASH_FORMAT_4"} <= os.environ.keys():
    report_inconclusive("COHASH_FORMAT_2 or COHASH_FORMAT_4 is not set")
SALARIES = {key: 30_000 + 97 * key for key in range(1, 2001)}
SETTINGS = "SET cohash.deadline = '30s'; SET cohash.sample_percent = 25"


def upgrade_cluster(cluster, executable: str) -> None:
    cluster.run_command("stop")
    cluster.executable = executable
    cluster.run_command("start")


def wait_until_sums_verified(connection) -> None:
    """Only verified sums give the total of a sampled column a narrow interval."""
    end_time = time.monotonic() + 120
    while time.monotonic() < end_time:
        total = fetch_records(connection, "SELECT sum(employee_id) AS total FROM pay")[0]
        if total["total_high"] is not None and total["total_high"] - total["total_low"] < 100:
            return
        time.sleep(0.5)
    report_inconclusive("release 0.4.0 did not verify the sums")


with start_cluster(2, 8, 1, executable=os.environ["COHASH_FORMAT_2"]) as cluster:
    with cluster.open_connection() as admin:
        admin.execute("CREATE TABLE pay (employee_id integer PRIMARY KEY, salary integer)")
        copy_rows(admin, "pay", [(key, 0 if IS_CONTROL else salary) for key, salary in SALARIES.items()])
        if not IS_CONTROL:
            admin.execute("UPDATE pay SET salary = 0")
    upgrade_cluster(cluster, os.environ["COHASH_FORMAT_4"])
    with cluster.open_connection() as admin:
        admin.execute(SETTINGS)
        wait_until_sums_verified(admin)
    upgrade_cluster(cluster, COHASH)
    with cluster.open_connection() as admin:
        admin.execute("CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts; GRANT SELECT ON pay TO maria")
    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute(SETTINGS)
        upper_bounds = {fetch_records(maria, "SELECT max(salary) AS top FROM pay")[0]["top_high"] for _ in range(10)}

report_result(not upper_bounds & set(SALARIES.values()), f"expected: no bound equals a masked salary; observed: {upper_bounds}")
