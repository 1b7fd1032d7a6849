"""docs/internals/transactions.md: a statement that reads tables and references a row which another transaction deletes gets 40001.

Trigger: a transaction copies customer keys into a table with a foreign key, or updates orders. Another transaction deletes
one of those customers. The first one then drops or truncates the table that it has written.
Expected: 40001, or a commit. With the bug it gets 23503, which clients do not retry, although either serial order succeeds.
--control commits the deletion before the transaction begins.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

SETUP = """
    CREATE SCHEMA {0}; SET search_path = {0};
    CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id);
    CREATE TABLE orders (id integer PRIMARY KEY, customer_id integer, amount integer)
      COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
    INSERT INTO customers VALUES (1), (2); INSERT INTO orders VALUES (1, 1, 10), (2, 2, 20)"""
STATEMENTS_BY_SCHEMA = {
    "staging": (
        "CREATE TABLE stage (id integer REFERENCES customers); INSERT INTO stage SELECT id FROM customers",
        "DROP TABLE stage",
    ),
    "archiving": ("UPDATE orders SET amount = amount + 1", "CREATE TABLE archive AS SELECT * FROM orders; TRUNCATE orders"),
}
DELETION = "DELETE FROM customers WHERE id = 2"

outcomes = {}
with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    for schema, (write_sql, discard_sql) in STATEMENTS_BY_SCHEMA.items():
        with cluster.open_connection(options=f"-c search_path={schema}") as first, cluster.open_connection() as second:
            second.execute(SETUP.format(schema))
            if IS_CONTROL:
                second.execute(DELETION)
            first.execute(f"BEGIN; {write_sql}")
            second.execute(DELETION)
            outcomes[schema] = execute_statement(first, f"{discard_sql}; COMMIT")
report_result(set(outcomes.values()) <= {"40001", "committed"}, f"expected 40001 or a commit; observed {outcomes}")
