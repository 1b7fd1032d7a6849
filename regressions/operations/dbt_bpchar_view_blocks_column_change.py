"""A dbt model cannot widen a column under a view that has a delegated grant and a bpchar column, although the view does not change.

Promise (docs/dbt.md): a view with such a grant fails the model only if the view's own columns would change.

Trigger: the view has coalesce() of a char(2) column and a literal. The adapter names that type "character", which means char(1).
With `--control`, the view has the plain column.

Expected: the run succeeds, and the view keeps the grant.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    connection.execute("CREATE ROLE manager; CREATE ROLE clerk; GRANT USAGE ON SCHEMA pricing TO manager, clerk")
    directory = cluster.directory.parent / "project"
    expression = "country" if IS_CONTROL else "coalesce(country, 'n/a')"
    write_files(directory, {
        "dbt_project.yml": PROJECT,
        "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing"),
        "models/products.sql":
            "{{ config(materialized='incremental') }} select 'ab'::varchar({{ var('length', 3) }}) as code, 'DE'::char(2) as country",
        "models/countries.sql": f"select {expression} as country from " + "{{ ref('products') }}"})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("GRANT SELECT ON pricing.countries TO manager WITH GRANT OPTION")
    connection.execute("SET ROLE manager; GRANT SELECT ON pricing.countries TO clerk; RESET ROLE")
    exit_code = run_dbt(directory, "run", "--select", "products", "--vars", "length: 5")
    has_grant = connection.execute("SELECT has_table_privilege('clerk', 'pricing.countries', 'SELECT')").fetchone()[0]
report_result(exit_code == 0 and has_grant, f"exit code {exit_code}; clerk has SELECT: {has_grant}")
