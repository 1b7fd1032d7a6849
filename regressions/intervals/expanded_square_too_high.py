"""P2: the estimate of a formula is near the true value on average, or NULL.

The formula is the square of the difference of two nearly equal means, written without that difference. With --control, it is
their product.

Expected: at 10% of the partitions, the shown estimates average the true value within 20%. With the bug, they are mostly the
squared sampling error, inside valid bounds.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

FORMULA = "a * b" if IS_CONTROL else "a * a - 2 * a * b + b * b"
QUERY = f"""SELECT {FORMULA} AS value FROM (
    SELECT avg(amount) FILTER (WHERE id < 4000) AS a, avg(amount) FILTER (WHERE id >= 4000) AS b FROM sales) AS means"""

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer)")
    amounts = random.Random(SEED).choices(range(1000), k=4000)
    copy_rows(connection, "sales", enumerate(amounts + [amount + 1 for amount in amounts]))
    expected = float(fetch_exact(connection, QUERY)[0]["value"])
    samples = fetch_samples(connection, QUERY, 10, 10)
    estimates = [float(rows[0]["value"]) for rows in samples if rows[0]["value"] is not None]
report_result(
    abs(sum(estimates) - expected * len(estimates)) <= 0.2 * expected * len(estimates),
    f"{len(estimates)} estimates of {expected:.0f} add up to {sum(estimates):.0f}",
)
