"""A view that another session creates before a CREATE OR REPLACE VIEW commits publishes the replacement's private data.

Promise (docs/privileges.md): if CREATE OR REPLACE VIEW adds a table that PUBLIC cannot read, the view and the views over it
lose the automatic grant.
Trigger: a transaction defines a view as a query of a private schema. Before it commits, another session creates
(1) a view over the earlier, public definition, or (2) a public view of the same name. Nobody runs GRANT.
--control runs the other session's statement before the transaction.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

CASES = [("amounts", "total", "SELECT sum(amount) FROM amounts"), ("offers", "offers", "SELECT price AS amount FROM prices")]

with start_cluster(2, 4) as cluster:
    replacer, creator, outsider = (cluster.open_connection() for _ in range(3))
    replacer.execute("""
        CREATE ROLE outsider; CREATE SCHEMA finance;
        CREATE TABLE finance.costs (cost integer); INSERT INTO finance.costs VALUES (555);
        CREATE TABLE prices (price integer); CREATE VIEW amounts AS SELECT price AS amount FROM prices""")
    outsider.execute("SET ROLE outsider")
    leaked_rows = {}
    for replaced_name, created_name, query in CASES:
        if IS_CONTROL:
            creator.execute(f"CREATE VIEW {created_name} AS {query}")
        replacer.execute(f"BEGIN; CREATE OR REPLACE VIEW {replaced_name} AS SELECT cost AS amount FROM finance.costs")
        if not IS_CONTROL:
            creator.execute(f"CREATE VIEW {created_name} AS {query}")
        print(f"COMMIT of {replaced_name}: {execute_statement(replacer, 'COMMIT')}")
        if execute_statement(outsider, f"TABLE {created_name}") == "committed":
            rows = outsider.execute(f"TABLE {created_name}").fetchall()
            if any(row[0] == 555 for row in rows):
                leaked_rows[created_name] = rows
report_result(not leaked_rows, f"expected that a role without grants reads no private value; it read {leaked_rows}")
