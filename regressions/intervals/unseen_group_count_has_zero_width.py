"""INT-2 (docs/accuracy.md: two equal bounds mean that the value is proven): one wrong zero-width interval is a bug.

Trigger: count(*) by a key whose values can be listed, where each group has two rows. A group that lacks both rows is
`possibly_missing`. Its lower bound is 1, and its statistical upper bound is rounded to 1 too.

With --control each group has one row.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from interval_checks import fetch_samples, open_session

DRAW_COUNT = 40
GROUP_COUNT = 100
GROUP_ROW_COUNT = 1 if IS_CONTROL else 2
SQL = f"SELECT product_id, count(*) AS value FROM sales WHERE product_id < {GROUP_COUNT} GROUP BY product_id"

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer NOT NULL)")
    connection.execute(f"INSERT INTO sales SELECT n, n / {GROUP_ROW_COUNT} FROM generate_series(0, 9999) AS n")
    rows = [row for rows in fetch_samples(connection, SQL, 90, DRAW_COUNT) for row in rows]

missing_rows = [row for row in rows if row["_status"] == "possibly_missing" and row["product_id"] is not None]
if not missing_rows:
    report_inconclusive("no unseen group was listed")
wrong_rows = [row for row in missing_rows if row["value_low"] == row["value_high"] != GROUP_ROW_COUNT]
report_result(
    not wrong_rows,
    f"expected: no equal bounds other than {GROUP_ROW_COUNT}\n"
    f"observed: {len(wrong_rows)} of {len(missing_rows)} unseen groups have them; "
    f"{[(row['product_id'], row['value_low'], row['value_high']) for row in wrong_rows[:3]]}",
)
