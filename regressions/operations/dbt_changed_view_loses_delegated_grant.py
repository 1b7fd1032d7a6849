"""A dbt run that changes the columns of a view model removes a column grant that another role made on it.

Promise (docs/dbt.md): view models keep their grants, or the model fails and changes nothing.

Trigger: a role with the grant option grants a column of two views, one of which has the column that is then widened.
With `--control`, only the other view has such a grant.

Expected: the run fails while the changing view has the grant, and succeeds without it. The other view keeps its grantor and its rows.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

WIDENING_ARGUMENTS = ("run", "--select", "products", "--vars", "length: 5")

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")

    def has_privilege(view_name: str) -> bool:
        return connection.execute(f"SELECT has_column_privilege('clerk', 'pricing.{view_name}', 'cost', 'SELECT')").fetchone()[0]

    def run_as_manager(sql: str) -> None:
        connection.execute(f'SET ROLE "Sales/""EU"""; {sql}; RESET ROLE')

    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    connection.execute('CREATE ROLE "Sales/""EU"""; CREATE ROLE clerk; GRANT USAGE ON SCHEMA pricing TO "Sales/""EU""", clerk')
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    write_files(directory, {
        "models/products.sql": "{{ config(materialized='incremental') }} select 'ab'::varchar({{ var('length', 3) }}) as code, 5 as cost",
        "models/codes.sql": "select code, cost from {{ ref('products') }}",
        "models/costs.sql": """select cost, cost * 1.5 as "Price", cost::numeric(8, 2) as net, 'x'::char(2) as tag, null as note from {{ ref('codes') }}"""})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute('GRANT SELECT ON pricing.codes, pricing.costs TO "Sales/""EU""" WITH GRANT OPTION')
    run_as_manager("GRANT SELECT (cost) ON pricing.costs TO clerk")
    checks = {}
    if not IS_CONTROL:
        run_as_manager("GRANT SELECT (cost) ON pricing.codes TO clerk")
        checks["the run fails"] = run_dbt(directory, *WIDENING_ARGUMENTS) != 0
        checks["the failed run keeps the grant"] = has_privilege("codes")
        run_as_manager("REVOKE SELECT (cost) ON pricing.codes FROM clerk")
    checks["the run succeeds"] = run_dbt(directory, *WIDENING_ARGUMENTS) == 0
    checks["the other view keeps the grant"] = has_privilege("costs")
    checks["it has its rows"] = connection.execute("SELECT cost FROM pricing.costs").fetchall() == [(5,), (5,)]
    connection.execute('REVOKE SELECT ON pricing.costs FROM "Sales/""EU""" CASCADE')
    checks["the grant depends on its grantor"] = not has_privilege("costs")
report_result(all(checks.values()), f"expected every check to hold; observed {checks}")
