"""dbt.listagg stores an empty string for a group whose values are all NULL.

Promise (docs/dbt.md): every query of dbt is exact. Release 0.4.0, string_agg and dbt-postgres give NULL.

Trigger: a group has only NULL values. `--control` gives it a value.

Expected: the macro equals string_agg.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    value = "'b'" if IS_CONTROL else "null"
    write_files(directory, {"models/coupons.sql": """{{ config(materialized='table') }}
        select id, {{ dbt.listagg('code', "','", 'order by code') }} as observed, string_agg(code, ',' order by code) as expected
        from (values (1, 'a'), (2, %s)) as items (id, code) group by id""" % value})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the run failed")
    rows = connection.execute("SELECT observed, expected FROM pricing.coupons ORDER BY id").fetchall()
report_result(all(observed == expected for observed, expected in rows), f"(listagg, string_agg) for each group: {rows}")
