"""BAK-1, BAK-4, BAK-5 (docs/backup.md): a RESTORE that succeeds gives the backup's schemas, roles, privileges and functions.

A cluster is backed up. A role is then dropped, a privilege revoked, a function corrected and a schema added, and it is
backed up again; both backups have the same load version. A new cluster restores the earlier backup, and then the later one.

Expected: the second RESTORE fails, or the cluster has the later backup's catalog.
With the bug, it reports that it restored the later backup, and changes nothing.
--control restores only the later backup, twice.
"""

import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

PASSWORD = "a long passphrase"


def describe_catalog(cluster):
    with cluster.open_connection() as connection:
        connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '20s'")
        net_amount = connection.execute("SELECT sum(net(amount)) FROM finance.costs").fetchone()[0]
        schema_count = connection.execute("SELECT count(*) FROM pg_namespace WHERE nspname = 'audit'").fetchone()[0]
    with cluster.open_connection(user="maria", password=PASSWORD) as connection:
        connection.execute("SET cohash.deadline = '20s'")
        can_read = execute_statement(connection, "SELECT * FROM finance.costs") != "42501"
    try:
        cluster.open_connection(user="contractor", password=PASSWORD).close()
        can_log_in = True
    except psycopg.OperationalError:
        can_log_in = False
    return {
        "net_amount": net_amount,
        "has_schema_audit": schema_count == 1,
        "maria_reads_costs": can_read,
        "contractor_logs_in": can_log_in,
    }


with start_cluster(2, 4) as source:
    backup_directory = source.directory.parent / "backups"
    connection = source.open_connection()
    connection.execute(f"""
        CREATE ROLE maria PASSWORD '{PASSWORD}';
        CREATE ROLE contractor PASSWORD '{PASSWORD}' ACCESS loader;
        CREATE SCHEMA finance;
        CREATE TABLE finance.costs (id integer PRIMARY KEY, amount integer) DISTRIBUTED BY (id);
        INSERT INTO finance.costs VALUES (1, 100);
        GRANT USAGE ON SCHEMA finance TO maria;
        GRANT SELECT ON finance.costs TO maria;
        CREATE FUNCTION net(amount integer) RETURNS integer LANGUAGE sql RETURN amount - 10""")
    connection.execute(f"BACKUP TO '{backup_directory}'")
    (earlier_index,) = backup_directory.glob("*.index")
    connection.execute("""
        DROP ROLE contractor;
        REVOKE SELECT ON finance.costs FROM maria;
        CREATE SCHEMA audit;
        CREATE OR REPLACE FUNCTION net(amount integer) RETURNS integer LANGUAGE sql RETURN amount - 20""")
    connection.execute(f"BACKUP TO '{backup_directory}'")
    (later_index,) = set(backup_directory.glob("*.index")) - {earlier_index}
    expected = describe_catalog(source)
    source.run_command("stop")

    with start_cluster(2, 4) as target:
        connection = target.open_connection()
        outcome = execute_statement(connection, f"RESTORE FROM '{later_index if IS_CONTROL else earlier_index}'")
        if outcome != "committed":
            report_inconclusive(f"the first RESTORE failed with {outcome}")
        outcome = execute_statement(connection, f"RESTORE FROM '{later_index}'")
        observed = describe_catalog(target)
        report_result(
            outcome != "committed" or observed == expected,
            f"expected an error or {expected}; observed: the second RESTORE {outcome}, and {observed}",
        )
