"""PRIV-3, FUNC-1 and LOAD-5 (docs/guarantees.md; docs/loading.md, "Conflicts"): a change of the schema applies once it is
acknowledged, and of two conflicting transactions one fails with 40001.

Trigger: an open transaction has renamed a schema. Another session replaces a function of that schema, which is
acknowledged. The rename then commits, and restores the earlier body, so exact answers use the old tax rate.
--control replaces the function before the rename runs.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

DEFINE_FUNCTION = (
    "CREATE OR REPLACE FUNCTION taxes.add_tax(amount integer) RETURNS integer LANGUAGE sql RETURN amount * {} / 100"
)

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin, cluster.open_connection() as colleague:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    admin.execute("CREATE SCHEMA taxes; CREATE TABLE sales (amount integer)")
    admin.execute(DEFINE_FUNCTION.format(119))
    admin.execute("INSERT INTO sales VALUES (100)")

    if IS_CONTROL:
        replace_outcome = execute_statement(colleague, DEFINE_FUNCTION.format(120))
    admin.execute("BEGIN")
    admin.execute("ALTER SCHEMA taxes RENAME TO levies")
    if not IS_CONTROL:
        replace_outcome = execute_statement(colleague, DEFINE_FUNCTION.format(120))
    rename_outcome = execute_statement(admin, "COMMIT")
    schema_name = "levies" if rename_outcome == "committed" else "taxes"
    total = admin.execute(f"SELECT sum({schema_name}.add_tax(amount)) FROM sales").fetchone()[0]

expected_total = 120 if replace_outcome == "committed" else 119
report_result(
    total == expected_total,
    f"expected: {expected_total}; observed: {total} (replacement {replace_outcome}, rename {rename_outcome})",
)
