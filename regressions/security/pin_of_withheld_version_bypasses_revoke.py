"""PRIV-2 (docs/guarantees.md; docs/sql.md, "Creating and dropping"): a role learns nothing that it cannot read, and other
sessions see the privilege changes of a transaction together with its rows.

Trigger: one transaction revokes SELECT on a table from a role, and loads 300,000 confidential rows into it. The role keeps
querying with cohash.load_version set to the version that the load will get. While the replicas apply the batch, the
query is authorized by the catalog before the transaction, and reads the rows after it.
--control leaves out the pin: the role keeps querying the latest version.
"""

import collections
import threading

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 300_000
ATTEMPT_COUNT = 5
COPY_DATA = "".join(f"{key}\tconfidential-{key}\n" for key in range(1, ROW_COUNT + 1))


def poll_table(connection, table, stop_event, outcomes):
    while not stop_event.is_set():
        try:
            row = connection.execute(f"SELECT note FROM {table} WHERE id = 7", prepare=False).fetchone()
            outcomes[row[0] if row else "no row"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate] += 1


outcomes = collections.Counter()
with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("CREATE ROLE maria PASSWORD 'secret'; CREATE SCHEMA finance; GRANT USAGE ON SCHEMA finance TO maria")
    for attempt in range(ATTEMPT_COUNT):
        table = f"finance.notes_{attempt}"
        admin.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, note text); GRANT SELECT ON {table} TO maria")
        next_version = admin.execute("SELECT load_version FROM cohash.cluster").fetchone()[0] + 1
        with cluster.open_connection(user="maria", password="secret") as maria:
            maria.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
            if not IS_CONTROL:
                maria.execute(f"SET cohash.load_version = {next_version}")
            stop_event = threading.Event()
            poller = threading.Thread(target=poll_table, args=(maria, table, stop_event, outcomes))
            admin.execute("BEGIN")
            admin.execute(f"REVOKE SELECT ON {table} FROM maria")
            with admin.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                copy.write(COPY_DATA)
            poller.start()
            try:
                admin.execute("COMMIT")
            finally:
                stop_event.set()
                poller.join()
        if "confidential-7" in outcomes:
            break

if not outcomes:
    report_inconclusive("no query overlapped a commit")
report_result(
    "confidential-7" not in outcomes,
    f"expected: no query returns a confidential row; observed in {attempt + 1} loads: {dict(outcomes)}",
)
