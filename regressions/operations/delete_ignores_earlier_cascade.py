"""LOAD-6, LOAD-8, WRITE-1: a statement sees the earlier writes of its transaction, at any size and through cascades.

`lines` cascades from `customers` and references `skus`, which cascades from `products`. A transaction deletes all
150,000 customers, and with them the only line. It then deletes the products, whose SKUs no row references any more.

Expected: the transaction commits, and all four tables are empty.
--control deletes only the line's customer, so the first DELETE is not a large write.
"""
from harness import IS_CONTROL, copy_rows, execute_statement, report_result, start_cluster

with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    connection.execute("""
        SET cohash.answer_mode = exact; SET cohash.deadline = '60s';
        CREATE TABLE products (id int PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE skus (id int PRIMARY KEY, product_id int) COLOCATE WITH products (product_id) ON DELETE CASCADE;
        CREATE TABLE customers (id int PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE lines (id int PRIMARY KEY, customer_id int, sku_id int REFERENCES skus (id))
          COLOCATE WITH customers (customer_id) ON DELETE CASCADE""")
    copy_rows(connection, "customers", ((key,) for key in range(150_000)))
    connection.execute("INSERT INTO products VALUES (1); INSERT INTO skus VALUES (1, 1); INSERT INTO lines VALUES (1, 1, 1)")
    condition = "WHERE id = 1" if IS_CONTROL else ""
    outcome = execute_statement(connection, f"DELETE FROM customers {condition}; DELETE FROM products")
    row_counts = connection.execute("SELECT (SELECT count(*) FROM lines), (SELECT count(*) FROM skus)").fetchone()
    report_result(outcome == "committed" and row_counts == (0, 0), f"transaction: {outcome}; (lines, skus) has {row_counts} rows")
