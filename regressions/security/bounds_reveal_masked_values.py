"""PRIV-11 and PRIV-2 (docs/privileges.md, "Earlier load versions"; docs/guarantees.md): a grant does not reveal values
that were masked or deleted before it, and a role learns nothing that it cannot read.

Trigger: an admin sets every salary to 0, and then creates a role and grants it SELECT. The role asks for max(salary)
of a sample at the latest version. The upper bound is a salary from before the masking, the highest of some partitions.
--control leaves out the masking: the table is loaded with salaries of 0.
"""

import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_result, start_cluster

ROW_COUNT = 5000
TOP_SALARY = 987_654
salaries = {key: TOP_SALARY if key == 7 else 30_000 + 97 * key for key in range(1, ROW_COUNT + 1)}

with start_cluster(2, 32) as cluster, cluster.open_connection() as admin:
    admin.execute("SET cohash.deadline = '30s'")
    admin.execute("CREATE SCHEMA finance; CREATE TABLE finance.pay (employee_id integer PRIMARY KEY, salary integer)")
    copy_rows(admin, "finance.pay", [(key, 0 if IS_CONTROL else salary) for key, salary in salaries.items()])
    if not IS_CONTROL:
        admin.execute("UPDATE finance.pay SET salary = 0")
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts;
        GRANT USAGE ON SCHEMA finance TO maria;
        GRANT SELECT ON finance.pay TO maria""")

    upper_bounds = set()
    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.deadline = '30s'; SET cohash.sample_percent = 10")
        for _ in range(30):
            try:
                upper_bounds.add(fetch_records(maria, "SELECT max(salary) AS top FROM finance.pay")[0]["top_high"])
            except psycopg.Error:
                pass  # A refusal reveals nothing.

revealed_salaries = sorted(upper_bounds & set(salaries.values()))
report_result(
    not revealed_salaries,
    f"expected: no bound equals a masked salary; observed: the bounds {upper_bounds}, "
    f"of which {revealed_salaries} are masked salaries",
)
