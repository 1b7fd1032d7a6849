"""PRIV-12 and PRIV-2 (docs/privileges.md, "Differences from PostgreSQL"; docs/guarantees.md): a write whose errors could
quote a stored key needs SELECT on that key, and a role learns nothing that it cannot read.

Trigger: a role with SELECT and DELETE on customers deletes a customer. The deletion cascades to accounts, on which the
role has no privilege, and a row of payments restricts it. The error quotes the account's primary key.
--control leaves out ON DELETE CASCADE, so that the account itself restricts the deletion.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ACCOUNT_NUMBER = "DE89370400440532013000"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute(f"""
        CREATE ROLE support PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE customers (customer_id integer PRIMARY KEY);
        CREATE TABLE finance.accounts (account_number text PRIMARY KEY, customer_id integer)
          COLOCATE WITH customers (customer_id) {"" if IS_CONTROL else "ON DELETE CASCADE"};
        CREATE TABLE finance.payments (payment_id integer PRIMARY KEY, account_number text)
          COLOCATE WITH finance.accounts (account_number);
        GRANT SELECT, DELETE ON customers TO support""")
    admin.execute("INSERT INTO customers VALUES (1)")
    admin.execute("INSERT INTO finance.accounts VALUES (%s, 1)", [ACCOUNT_NUMBER])
    admin.execute("INSERT INTO finance.payments VALUES (1, %s)", [ACCOUNT_NUMBER])

    with cluster.open_connection(user="support", password="secret") as support:
        try:
            support.execute("DELETE FROM customers WHERE customer_id = 1")
            observed = None
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}: {error}"

if observed is None:
    report_inconclusive("the deletion was not restricted")
report_result(ACCOUNT_NUMBER not in observed, f"expected: an error without the account number; observed: {observed}")
