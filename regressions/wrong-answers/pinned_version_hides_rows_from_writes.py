"""Under `cohash.load_version`, DELETE and UPDATE skip rows that committed before them, and succeed.

Promise (LOAD-3, LOAD-6): a statement reads the latest committed version; the setting pins queries.

Trigger: a session pins a version for a report, a later batch adds a row for customer 7, and the
session then deletes that customer's rows. The control resets the setting first.

Expected: no row of customer 7 remains, or the DELETE fails.
"""

import psycopg

from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster() as cluster:
    loader, analyst = (cluster.open_connection(options="-c cohash.deadline=30s") for _ in range(2))
    loader.execute("CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint)")
    loader.execute("INSERT INTO orders VALUES (1, 7), (2, 8)")
    version = fetch_records(analyst, "SELECT count(*) FROM orders")[0]["_load_version"]
    analyst.execute(f"SET cohash.load_version = {version}")
    loader.execute("INSERT INTO orders VALUES (1000, 7)")
    if IS_CONTROL:
        analyst.execute("RESET cohash.load_version")
    try:
        command_tag = analyst.execute("DELETE FROM orders WHERE customer_id = 7").statusmessage
    except psycopg.Error as error:
        report_result(not IS_CONTROL, f"the DELETE failed with {error.sqlstate}")
    remaining_ids = [
        row["order_id"] for row in fetch_records(loader, "SELECT order_id FROM orders WHERE customer_id = 7")
    ]
report_result(not remaining_ids, f"{command_tag}; remaining orders of customer 7: {remaining_ids}")
