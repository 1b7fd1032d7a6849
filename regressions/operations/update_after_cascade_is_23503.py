"""An UPDATE whose row a concurrent cascade has deleted fails with 23503 instead of 40001.

Promise: a transaction that updates rows which it has read fails with 40001 if another one "deleted ancestors in that
hierarchy" (docs/internals/transactions.md, "Causes of 40001"), so that its client repeats it.
Trigger: a transaction changes the amount of every order. Before it commits, another session deletes one customer, which
cascades to that customer's order.
With --control, the other session deletes the order itself.
"""

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

with (
    start_cluster(2, 4, 1, "--max-heap", 512) as cluster,
    cluster.open_connection() as updater,
    cluster.open_connection() as deleter,
):
    updater.execute("""CREATE TABLE customers (customer_id int PRIMARY KEY) DISTRIBUTED BY (customer_id);
                       CREATE TABLE orders (order_id int PRIMARY KEY, customer_id int, amount int)
                         COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
                       INSERT INTO customers SELECT g FROM generate_series(1, 20) g;
                       INSERT INTO orders SELECT g, g, 0 FROM generate_series(1, 20) g""")
    updater.execute("BEGIN; UPDATE orders SET amount = amount + 1")
    if (
        outcome := execute_statement(
            deleter, f"DELETE FROM {'orders' if IS_CONTROL else 'customers'} WHERE customer_id = 7"
        )
    ) != "committed":
        report_inconclusive(f"the DELETE got {outcome}")
    outcome = execute_statement(updater, "COMMIT")
    report_result(
        outcome in ("40001", "committed"), f"expected: COMMIT fails with 40001, or succeeds; observed: {outcome}"
    )
