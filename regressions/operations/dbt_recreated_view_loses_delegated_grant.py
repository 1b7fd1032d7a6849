"""A dbt run that widens a column silently removes a grant that another role made on a view model.

Promise (docs/dbt.md): dbt creates the view models over an altered table again "with their grants".

Trigger: a role with the grant option grants the view to a third role. With `--control`, the owner grants it.

Expected: the third role can still read the view, or the run fails.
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
        "models/products.sql": "{{ config(materialized='incremental') }} select 'ab'::varchar({{ var('length', 3) }}) as code, 5 as cost",
        "models/costs.sql": "select cost from {{ ref('products') }}"})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("GRANT SELECT ON pricing.costs TO manager WITH GRANT OPTION")
    connection.execute(f"SET ROLE {'builder' if IS_CONTROL else 'manager'}; GRANT SELECT ON pricing.costs TO clerk; RESET ROLE")
    exit_code = run_dbt(directory, "run", "--select", "products", "--vars", "length: 5")
    can_select = connection.execute("SELECT has_table_privilege('clerk', 'pricing.costs', 'SELECT')").fetchone()[0]
report_result(can_select, f"expected the privilege; observed {can_select}, with exit code {exit_code}")
