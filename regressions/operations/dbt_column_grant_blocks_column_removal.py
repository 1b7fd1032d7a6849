"""An incremental model cannot drop a column, if a `select *` view model over it has a grant on that column.

Promise (docs/dbt.md): when dbt drops a column, it creates the view models over that table again, with their grants.

Trigger: the view has a column grant on the column that the model drops. `--control` grants another column.

Expected: the second run succeeds.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    connection.execute("CREATE ROLE manager; CREATE ROLE clerk; GRANT USAGE ON SCHEMA pricing TO manager, clerk")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    write_files(directory, {
        "models/products.sql": "{{ config(materialized='incremental', on_schema_change='sync_all_columns', unique_key='id', distribution={'by': ['id']}) }}"
                               " select 1 as id {{ var('columns', ', 5 as cost') }}",
        "models/costs.sql": "select * from {{ ref('products') }}"})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute(f"GRANT SELECT ({'id' if IS_CONTROL else 'cost'}) ON pricing.costs TO clerk")
    exit_code = run_dbt(directory, "run", "--vars", "columns: ', 6 as price'")
report_result(exit_code == 0, f"the second run exited with {exit_code}")
