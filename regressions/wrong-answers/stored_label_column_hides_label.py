"""After pandas stores a result, `_answer` of an approximate read of that table says `exact`.

Promise (P1, ANS-1): `_answer` and the other label columns describe the answer in which they appear.

Trigger: `read_sql` and `to_sql` with default settings store the label columns of an exact answer.
The table is then read while a pair of nodes is down. The stored columns keep their names, and the
label moves to `_answer_10` and so on. The control stores only the query's own columns. Needs pandas
and SQLAlchemy.

Expected: `_answer` is `approximate` in the partial result, or the write or the read is refused.
"""

import pandas
import sqlalchemy

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 1000

with start_cluster(4) as cluster:
    engine = sqlalchemy.create_engine(cluster.get_url(), connect_args={"options": "-c cohash.deadline=20s"})
    cluster.open_connection().execute(
        f"CREATE TABLE sales AS SELECT id, id % 7 AS amount FROM generate_series(1, {ROW_COUNT}) id"
    )
    frame = pandas.read_sql("SELECT id, amount FROM sales", engine)
    try:
        (frame[["id", "amount"]] if IS_CONTROL else frame).to_sql("snapshot", engine, index=False)
        cluster.run_command("wait")
        for node in cluster.list_processes("node")[:3]:
            cluster.kill_process(node)
        frame = pandas.read_sql("SELECT * FROM snapshot", engine)
    except sqlalchemy.exc.DBAPIError as error:
        report_result(not IS_CONTROL, f"refused: {error.orig}")
if len(frame) == ROW_COUNT:
    report_inconclusive("no partition was missing")
label = frame.iloc[0]
report_result(
    label["_answer"] == "approximate",
    f"{len(frame)} of {ROW_COUNT} rows; _answer is {label['_answer']}, _partitions_included is {label['_partitions_included']} of {label['_partitions_total']}",
)
