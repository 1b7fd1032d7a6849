"""A dbt run that widens a column changes the answer of a view model that it did not select.

Promise (docs/sql.md): the literals of a view keep the TimeZone of its creation. Another trigger of dbt_changes_meaning_of_dependent_view.

Trigger: a view model sets its time zone in a pre-hook. A run that selects only the incremental model below it widens a
varchar column. `--control` keeps the column's length.

Expected: the view still returns the order, or the run fails.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    write_files(directory, {
        "models/orders.sql": "{{ config(materialized='incremental', unique_key='id') }} select 1 as id,"
                             " 'ab'::varchar({{ var('length', 3) }}) as code, timestamptz '2023-12-31 20:00+00' as ordered_at",
        "models/new_orders.sql": """{{ config(pre_hook="set local timezone = 'Asia/Tokyo'") }}"""
                                 " select id from {{ ref('orders') }} where ordered_at >= '2024-01-01'"})
    if run_dbt(directory, "run") != 0 or connection.execute("SELECT id FROM pricing.new_orders").fetchall() != [(1,)]:
        report_inconclusive("the first run did not build the view")
    exit_code = run_dbt(directory, "run", "--select", "orders", "--vars", f"length: {3 if IS_CONTROL else 5}")
    rows = connection.execute("SELECT id FROM pricing.new_orders").fetchall()
report_result(rows == [(1,)], f"expected [(1,)]; observed {rows}, with exit code {exit_code}")
