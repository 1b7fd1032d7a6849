"""A dbt run that widens a column makes a restricted view model readable by every role.

Promise (docs/dbt.md): dbt creates the view models over an altered table again "with their grants".

Trigger: PUBLIC has no privilege on a view model in `public`, whose `grants` name only `finance`. A run that selects only the
incremental model below it widens a varchar column. `--control` keeps the column's length.

Expected: another role still gets 42501 from the view.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; GRANT CREATE ON SCHEMA public TO builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "public")})
    connection.execute("CREATE ROLE finance; CREATE ROLE intern PASSWORD 'another long passphrase'")
    write_files(directory, {
        "models/products.sql": "{{ config(materialized='incremental') }} select 'ab'::varchar({{ var('length', 3) }}) as code, 5 as cost",
        "models/costs.sql": "{{ config(grants={'select': ['finance']}) }} select cost from {{ ref('products') }}"})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("REVOKE SELECT ON costs FROM PUBLIC")
    intern = cluster.open_connection(user="intern", password="another long passphrase")
    if execute_statement(intern, "SELECT cost FROM costs") != "42501":
        report_inconclusive("the view is readable before the trigger")
    exit_code = run_dbt(directory, "run", "--select", "products", "--vars", f"length: {3 if IS_CONTROL else 5}")
    outcome = execute_statement(intern, "SELECT cost FROM costs")
    privileges = connection.execute("SELECT relacl::text FROM pg_class WHERE relname = 'costs'").fetchone()
report_result(outcome == "42501", f"expected 42501; the query ended with {outcome!r}; exit code {exit_code}, privileges {privileges}")
