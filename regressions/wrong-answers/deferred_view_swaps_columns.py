"""SQL-6, LOAD-10: a permanent view keeps its columns.

A transaction runs CREATE OR REPLACE VIEW, which takes effect at COMMIT. Before that, another session
replaces the view's table, with the columns cost and price in the other order.

Expected: one of the two transactions fails, or the view reads cost 4.00 and price 10.00.
With --control, the new table has the same column order.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def create_prices(connection, first_name, second_name):
    with connection.transaction():
        connection.execute("DROP TABLE IF EXISTS prices")
        connection.execute(f"CREATE TABLE prices (id integer, {first_name} numeric(8,2), {second_name} numeric(8,2))")
        connection.execute("INSERT INTO prices (id, cost, price) VALUES (1, 4, 10)")


with start_cluster() as cluster, cluster.open_connection() as loader, cluster.open_connection() as admin:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    create_prices(loader, "cost", "price")
    try:
        with admin.transaction():
            admin.execute("CREATE OR REPLACE VIEW current_prices AS SELECT * FROM prices")
            create_prices(loader, *(("cost", "price") if IS_CONTROL else ("price", "cost")))
    except psycopg.Error as error:
        report_result(error.sqlstate != "XX000", f"a transaction failed with {error.sqlstate}")
    cost, price = admin.execute("SELECT cost, price FROM current_prices").fetchone()
    report_result((cost, price) == (4, 10), f"exact answer: cost {cost}, price {price}; expected: 4.00 and 10.00")
