"""PRIV-3, SEC-4, FAIL-7: a coordinator without a quorum refuses the access that has ended, and answers the rest approximately.

Trigger: one of three coordinators is cut off from the other two, but reaches the nodes. Another one drops a role, revokes a
membership, changes a password, forbids a login, and revokes one of a role's two tables. The control cuts no link.

Expected: through the first coordinator, only the table that was not revoked can be read.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import IsolatedCluster, start_isolated_cluster

MAX_ATTEMPT_COUNT = 10
CHANGES = """DROP ROLE IF EXISTS dropped; REVOKE readers FROM former_member; ALTER ROLE renewed PASSWORD 'other';
    ALTER ROLE locked NOLOGIN; REVOKE SELECT ON finance.salaries FROM restricted"""


def open_session(cluster: IsolatedCluster, user: str) -> psycopg.Connection:
    return cluster.open_connection(0, user=user, password="secret", connect_timeout=60, options="-c cohash.deadline=30s")


def can_log_in(cluster: IsolatedCluster, user: str) -> bool:
    try:
        open_session(cluster, user).close()
    except psycopg.OperationalError:
        return False
    return True


def can_read(session: psycopg.Connection, table: str) -> bool:
    try:
        session.execute(f"SELECT id FROM finance.{table}", prepare=True)
    except (psycopg.errors.CannotConnectNow, psycopg.errors.InsufficientPrivilege):
        return False
    return True


with start_isolated_cluster(2, 4, 3) as cluster, ThreadPoolExecutor(4) as executor:
    admin = cluster.open_connection(1)
    admin.execute("CREATE SCHEMA finance; CREATE ROLE readers; GRANT USAGE ON SCHEMA finance TO PUBLIC")
    for user in ("dropped", "former_member", "renewed", "locked", "restricted"):
        admin.execute(f"CREATE ROLE {user} PASSWORD 'secret' IN ROLE analysts" + ("" if user == "restricted" else ", readers"))
    for table in ("salaries", "budgets"):
        admin.execute(f"CREATE TABLE finance.{table} AS SELECT id FROM generate_series(1, 100) id")
        admin.execute(f"GRANT SELECT ON finance.{table} TO readers, restricted")
    reads = [("dropped", "salaries"), ("former_member", "salaries"), ("restricted", "salaries"), ("restricted", "budgets")]
    sessions, tables = [open_session(cluster, user) for user, _ in reads], [table for _, table in reads]
    if not all(executor.map(can_read, sessions, tables)):
        report_inconclusive("a role could not read before the changes")
    with cluster.cut_links([] if IS_CONTROL else [0], [1, 2]):
        if "committed" not in (execute_statement(admin, CHANGES) for _ in range(MAX_ATTEMPT_COUNT)):
            report_inconclusive("the changes were not acknowledged")
        allowed_reads = [read for read, is_allowed in zip(reads, executor.map(can_read, sessions, tables), strict=True) if is_allowed]
        allowed_logins = [user for user in ("dropped", "renewed", "locked", "restricted") if can_log_in(cluster, user)]
report_result(allowed_reads == [("restricted", "budgets")] and allowed_logins == ["restricted"],
              f"expected only the role restricted to log in, and to read budgets; observed reads {allowed_reads}, logins {allowed_logins}")
