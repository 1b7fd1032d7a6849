"""dbt gives a char column without a length the type char(1), so the model fails at every run.

Promise (docs/dbt.md): incremental models work with `on_schema_change`, and a string column widens when its query's type does.

Trigger: an incremental model changes a char(3) column to coalesce(currency, 'n/a'), and another adds that column.
`--control` casts the expression to text.

Expected: the second run succeeds.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    connection.execute("CREATE TABLE sales (id int, currency char(3)); INSERT INTO sales VALUES (1, 'EUR')")
    prefix = "{{ config(materialized='incremental', unique_key='id', on_schema_change='append_new_columns') }} select id"
    write_files(directory, {"models/changed.sql": prefix + ", currency from public.sales", "models/added.sql": prefix + " from public.sales"})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    sql = prefix + f", coalesce(currency, 'n/a'){'::text' if IS_CONTROL else ''} as currency from public.sales"
    write_files(directory, {"models/changed.sql": sql, "models/added.sql": sql})
    exit_code = run_dbt(directory, "run")
report_result(exit_code == 0, f"the second run exited with {exit_code}")
