"""LOAD-4: a batch that an earlier release committed is recognized when it is resent after the upgrade.

Each release that COHASH_FORMAT_2 to COHASH_FORMAT_4 name commits the batches that it supports. After the upgrade and an
ALTER COLUMN TYPE, each batch is sent again, and must commit with the NOTICE and change nothing.
--control sends them again without the upgrade and the ALTER TABLE, to the current release.
"""

import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

SETUP = """
    CREATE TABLE {0} (id integer PRIMARY KEY, price integer) DISTRIBUTED BY (id);
    CREATE TABLE {0}_stage (id integer PRIMARY KEY, price integer) DISTRIBUTED BY (id);
    INSERT INTO {0} VALUES (1, 10); INSERT INTO {0}_stage VALUES (2, 20)"""
ROWS = "INSERT INTO {0} (id, price) VALUES (5, 50), (6, 60)"
REORDERED_ROWS = "INSERT INTO {0} (id, price) VALUES (6, 60), (5, 50)"
COLUMNS = "(id integer PRIMARY KEY, price integer) DISTRIBUTED BY (id)"
# Each batch has the first format that stores enough to recognize it.
BATCHES = [
    (2, ROWS),
    (2, "INSERT INTO {0} SELECT * FROM {0}_stage"),
    (2, "ALTER TABLE {0} ADD COLUMN note text; " + ROWS),
    (2, "DROP TABLE {0}; CREATE TABLE {0} " + COLUMNS + "; " + ROWS),
    (2, "CREATE TABLE {0}_new " + COLUMNS + "; INSERT INTO {0}_new VALUES (1, 1)"),
    (2, "CREATE VIEW {0}_view AS SELECT * FROM {0}_stage; " + ROWS),
    (2, "INSERT INTO {0} SELECT * FROM {0}_stage; DROP TABLE {0}_stage"),
    (3, "INSERT INTO {0}_stage VALUES (3, 30); DROP TABLE {0}; ALTER TABLE {0}_stage RENAME TO {0}"),
    (4, "DROP TABLE {0}; CREATE TABLE {0} " + COLUMNS + "; ALTER TABLE {0} ADD note text DEFAULT 'x'; " + ROWS),
    (4, "SET LOCAL search_path = other, public; INSERT INTO {0} SELECT * FROM {0}_stage; " + ROWS),
]


def send_batch(cluster, batch_id: str, sql: str) -> tuple[str, bool]:
    """Returns the outcome, and whether the batch was recognized as a resend."""
    notices = []
    with cluster.open_connection() as sender:
        sender.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        outcome = execute_statement(sender, f"BEGIN; SET LOCAL cohash.batch_id = '{batch_id}'; {sql}; COMMIT")
    return outcome, any("already committed" in notice for notice in notices)


def list_unrecognized_batches(format_version: int) -> list[tuple]:
    release = os.environ.get(f"COHASH_FORMAT_{format_version}")
    if not release:
        report_inconclusive(f"COHASH_FORMAT_{format_version} must name the bin/cohash of that release")
    batches = {f"t{index}": sql for index, (first, sql) in enumerate(BATCHES) if first <= format_version}
    with start_cluster(2, 4, executable=COHASH if IS_CONTROL else release) as cluster:
        with cluster.open_connection() as connection:
            if format_version >= 4:
                connection.execute("CREATE SCHEMA other")
            for table, sql in batches.items():
                connection.execute(SETUP.format(table))
                if (outcome := send_batch(cluster, table, sql.format(table))) != ("committed", False):
                    report_inconclusive(f"in format {format_version}, {sql} ended with {outcome}")
        if not IS_CONTROL:
            cluster.run_command("stop")
            cluster.executable = COHASH
            cluster.run_command("start")
            with cluster.open_connection() as connection:
                connection.execute("ALTER TABLE t0 ALTER price TYPE numeric(10, 2)")
        return [
            (format_version, resent_sql, outcome)
            for table, sql in batches.items()
            for resent_sql in {sql, sql.replace(ROWS, REORDERED_ROWS)}
            if (outcome := send_batch(cluster, table, resent_sql.format(table))) != ("committed", True)
        ]


unrecognized_batches = [batch for version in (2, 3, 4) for batch in list_unrecognized_batches(version)]
report_result(not unrecognized_batches, f"expected every resend to be recognized; these were not: {unrecognized_batches}")
