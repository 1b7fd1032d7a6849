"""A table model with any `grants` loses the default privileges of its creator. Release 0.4.0 kept them.

Promise (CHANGELOG.md): the upgrade steps list what changes for a user. None names this.

Trigger: the model grants only INSERT, and default privileges give another role SELECT. `--control` has no `grants`.

Expected: that role can read the table.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    connection.execute("CREATE ROLE manager; CREATE ROLE clerk; GRANT USAGE ON SCHEMA pricing TO manager, clerk")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    connection.execute("ALTER DEFAULT PRIVILEGES FOR ROLE builder GRANT SELECT ON TABLES TO manager")
    grants = "" if IS_CONTROL else ", grants={'insert': ['clerk']}"
    write_files(directory, {"models/products.sql": "{{ config(materialized='table'%s) }} select 1 as id" % grants})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the run failed")
    can_select = connection.execute("SELECT has_table_privilege('manager', 'pricing.products', 'SELECT')").fetchone()[0]
report_result(can_select, f"expected the privilege; observed {can_select}")
