"""PRIV-12 and PRIV-2 (docs/privileges.md, "Differences from PostgreSQL"): "No error quotes the key of a table to which a
deletion cascades", and a role learns nothing that it cannot read.

Trigger: a role with SELECT and DELETE on customers deletes a customer. The deletion cascades to accounts, on which the
role has no privilege, and 70,000 payments reference one account. The 54000 for over 65,536 referencing rows quotes
that account's primary key.
--control loads 60,000 payments, so that the error is the 23503 of the foreign key.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ACCOUNT_NUMBER = "DE89370400440532013000"
PAYMENT_COUNT = 60_000 if IS_CONTROL else 70_000

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE support PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE customers (customer_id integer PRIMARY KEY);
        CREATE TABLE finance.accounts (account_number text PRIMARY KEY, customer_id integer)
          COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
        CREATE TABLE finance.payments (payment_id integer PRIMARY KEY, account_number text)
          COLOCATE WITH finance.accounts (account_number);
        GRANT SELECT, DELETE ON customers TO support""")
    admin.execute("INSERT INTO customers VALUES (1)")
    admin.execute("INSERT INTO finance.accounts VALUES (%s, 1)", [ACCOUNT_NUMBER])
    admin.execute(f"INSERT INTO finance.payments SELECT n, '{ACCOUNT_NUMBER}' FROM generate_series(1, {PAYMENT_COUNT}) AS n")

    with cluster.open_connection(user="support", password="secret") as support:
        try:
            support.execute("DELETE FROM customers WHERE customer_id = 1")
            observed = None
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}: {error}"

if observed is None:
    report_inconclusive("the deletion was not restricted")
report_result(ACCOUNT_NUMBER not in observed, f"expected: an error without the account number; observed: {observed}")
