"""LOAD-4: a batch of release 0.2.0 that loaded a table and renamed it is refused when it is resent after the upgrade.

The release that COHASH_FORMAT_2 names commits the batch. --control lets the release that COHASH_FORMAT_3 names commit it,
which also stores a digest of the statements.

Expected: the resend commits with the NOTICE, and changes nothing.
"""

import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

RELEASE_VARIABLE = "COHASH_FORMAT_3" if IS_CONTROL else "COHASH_FORMAT_2"
SETUP = """
    CREATE TABLE prices (id integer PRIMARY KEY, price integer) DISTRIBUTED BY (id);
    CREATE TABLE stage (id integer PRIMARY KEY, price integer) DISTRIBUTED BY (id)"""
BATCH = """
    BEGIN; SET LOCAL cohash.batch_id = 'swap';
    INSERT INTO stage VALUES (3, 30); DROP TABLE prices; ALTER TABLE stage RENAME TO prices; COMMIT"""

release = os.environ.get(RELEASE_VARIABLE)
if not release:
    report_inconclusive(f"{RELEASE_VARIABLE} must name the bin/cohash of that release")
with start_cluster(2, 4, executable=release) as cluster:
    with cluster.open_connection() as connection:
        connection.execute(SETUP)
        if (outcome := execute_statement(connection, BATCH)) != "committed":
            report_inconclusive(f"the first attempt ended with {outcome}")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")
    notices = []
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        outcome = execute_statement(connection, BATCH)
        observed = (outcome, any("already committed" in notice for notice in notices), connection.execute("SELECT * FROM prices").fetchall())
expected = ("committed", True, [(3, 30)])
report_result(observed == expected, f"expected (outcome, has the NOTICE, rows) = {expected}; observed {observed}")
