"""SQL-1, SQL-6, SQL-7: a view keeps its columns, or fails with 55000.

A session has a temporary view `SELECT * FROM prices`. Another session replaces the table in the
documented way, with the columns cost and price in the other order.

Expected: cost 4.00 and price 10.00, or 55000 (PostgreSQL refuses the DROP TABLE with 2BP01).
With --control, the new table has the same column order.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def create_prices(connection, first_name, second_name):
    with connection.transaction():
        connection.execute("DROP TABLE IF EXISTS prices")
        connection.execute(f"CREATE TABLE prices (id integer, {first_name} numeric(8,2), {second_name} numeric(8,2))")
        connection.execute("INSERT INTO prices (id, cost, price) VALUES (1, 4, 10)")


with start_cluster() as cluster, cluster.open_connection() as loader, cluster.open_connection() as analyst:
    analyst.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    create_prices(loader, "cost", "price")
    analyst.execute("CREATE TEMP VIEW my_prices AS SELECT * FROM prices")
    create_prices(loader, *(("cost", "price") if IS_CONTROL else ("price", "cost")))
    try:
        cost, price = analyst.execute("SELECT cost, price FROM my_prices").fetchone()
    except psycopg.Error as error:
        report_result(error.sqlstate == "55000", f"the query failed with {error.sqlstate}")
    report_result((cost, price) == (4, 10), f"exact answer: cost {cost}, price {price}; expected: 4.00 and 10.00")
