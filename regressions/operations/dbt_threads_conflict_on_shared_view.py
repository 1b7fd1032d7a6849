"""Incremental models below one view fail with 40001 if they change columns in parallel. Each run repairs only one of them.

Promise (docs/dbt.md): when dbt changes a column's type, it creates the view models over that table again. The manual's target has 4 threads.

Trigger: three incremental models below one view widen a column in a run with three threads. `--control` uses one thread.

Expected: the run succeeds.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    # The hook keeps each transaction open, as a query over real data would.
    hook = "{% if execute %}{% for _ in range(100) %}{% do run_query('select 1') %}{% endfor %}{% endif %} select 1"
    model = ("{{ config(materialized='incremental', unique_key='id', post_hook=\"" + hook + "\") }}"
             " select 1 as id, 'ab'::varchar({{ var('length', 3) }}) as code")
    names = ["web_sales", "store_sales", "phone_sales"]
    write_files(directory, {f"models/{name}.sql": model for name in names})
    write_files(directory, {"models/sales.sql": " union all ".join("select * from {{ ref('%s') }}" % name for name in names)})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    exit_code = run_dbt(directory, "run", "--threads", "1" if IS_CONTROL else "3", "--vars", "length: 5")
report_result(exit_code == 0, f"the second run exited with {exit_code}")
