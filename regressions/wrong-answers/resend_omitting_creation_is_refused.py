"""LOAD-4: running the same program again under its committed batch id gives the NOTICE of a resend.

pandas appends to one table, which it creates only if absent, and replaces another, in one transaction.

Expected: the second run succeeds and changes nothing. With the bug, its COMMIT fails with 23505.
--view runs CREATE OR REPLACE VIEW instead of replacing a table.
--control creates the appended table beforehand.
"""

import sys

import pandas
import sqlalchemy
from harness import IS_CONTROL, report_result, start_cluster

FRAME = pandas.DataFrame({"id": [1, 2]})


def run_job(engine):
    with engine.begin() as connection:
        connection.execute(sqlalchemy.text("SET LOCAL cohash.batch_id = 'first-load'"))
        FRAME.to_sql("sales", connection, if_exists="append", index=False)
        if "--view" in sys.argv:
            connection.execute(sqlalchemy.text("CREATE OR REPLACE VIEW sale_ids AS SELECT id FROM sales"))
        else:
            FRAME.to_sql("stores", connection, if_exists="replace", index=False)


with start_cluster() as cluster, cluster.open_connection() as setup:
    if IS_CONTROL:
        setup.execute("CREATE TABLE sales (id bigint)")
    engine = sqlalchemy.create_engine(cluster.get_url())
    run_job(engine)
    try:
        run_job(engine)
    except sqlalchemy.exc.DBAPIError as error:
        report_result(False, f"expected a resend, got {error.orig.pgcode}: {error.orig.diag.message_primary}")
    row_count = setup.execute("SELECT count(*) FROM sales").fetchone()[0]
    report_result(row_count == 2, f"the resend succeeded; sales has {row_count} rows")
