"""A copy of a private function's result is granted to PUBLIC if it passes through a temporary view or an EXECUTE argument.

Promise (docs/privileges.md): a new relation in public is not granted to PUBLIC if its query calls a function that PUBLIC cannot,
including what CREATE TABLE AS reads through views and temporary tables.
--control calls the function in the text of the statements that fill the temporary tables.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 4) as cluster:
    admin, outsider = cluster.open_connection(), cluster.open_connection()
    admin.execute("""
        CREATE ROLE outsider; CREATE SCHEMA finance;
        CREATE FUNCTION finance.rate() RETURNS integer LANGUAGE sql RETURN 333;
        CREATE TEMP TABLE filled (rate integer)""")
    admin.execute(f"CREATE TEMP {'TABLE' if IS_CONTROL else 'VIEW'} rates AS SELECT finance.rate()")
    admin.execute("CREATE TABLE view_copy AS TABLE rates")
    admin.execute("PREPARE insert_rate AS INSERT INTO filled VALUES ($1)")
    admin.execute("INSERT INTO filled VALUES (finance.rate())" if IS_CONTROL else "EXECUTE insert_rate(finance.rate())")
    admin.execute("CREATE TABLE argument_copy AS TABLE filled")
    outsider.execute("SET ROLE outsider")
    readable_names = [name for name in ("view_copy", "argument_copy") if execute_statement(outsider, f"TABLE {name}") != "42501"]
report_result(not readable_names, f"expected 42501 for both copies; a role without grants read {readable_names}")
