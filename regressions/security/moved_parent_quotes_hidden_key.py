"""PRIV-12 and PRIV-2 (docs/privileges.md, "Differences from PostgreSQL"): a write whose errors could quote a stored key
needs SELECT on that key, and a role learns nothing that it cannot read.

Trigger: a role with SELECT and UPDATE on customers assigns a customer to another branch, which moves its accounts. The
role has no privilege on accounts, and 70,000 payments reference one account. The 54000 for over 65,536 referencing
rows quotes that account's primary key.
--control loads 60,000 payments, so that the update commits.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

ACCOUNT_NUMBER = "DE89370400440532013000"
PAYMENT_COUNT = 60_000 if IS_CONTROL else 70_000

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE support PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE branches (branch_id integer PRIMARY KEY) DISTRIBUTED BY (branch_id) WITH (split_threshold = off);
        CREATE TABLE customers (customer_id integer PRIMARY KEY, branch_id integer) COLOCATE WITH branches (branch_id);
        CREATE TABLE finance.accounts (account_number text PRIMARY KEY, customer_id integer) COLOCATE WITH customers (customer_id);
        CREATE TABLE finance.payments (payment_id integer PRIMARY KEY, account_number text)
          COLOCATE WITH finance.accounts (account_number);
        GRANT SELECT, UPDATE ON customers TO support""")
    admin.execute("INSERT INTO branches VALUES (1), (2); INSERT INTO customers VALUES (1, 1)")
    admin.execute("INSERT INTO finance.accounts VALUES (%s, 1)", [ACCOUNT_NUMBER])
    admin.execute(f"INSERT INTO finance.payments SELECT n, '{ACCOUNT_NUMBER}' FROM generate_series(1, {PAYMENT_COUNT}) AS n")

    with cluster.open_connection(user="support", password="secret") as support:
        try:
            observed = support.execute("UPDATE customers SET branch_id = 2").statusmessage
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}: {error}"

report_result(ACCOUNT_NUMBER not in observed, f"expected: no account number in the response; observed: {observed}")
