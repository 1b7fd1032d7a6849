"""SQL-1: the sum of numerics above the range of double precision is that of PostgreSQL.

Trigger: `sum` of 200 values of over 900 digits, on a healthy cluster in the default answer mode.
The control uses values of about 90 digits.

Expected: the exact sum, not SQLSTATE 22003.
"""

import psycopg

from harness import IS_CONTROL, report_result, start_cluster

digit_count = 90 if IS_CONTROL else 900
expected_sum = sum(int(f"{key}{'7' * digit_count}") for key in range(1, 201))
with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.deadline=30s")
    connection.execute("CREATE TABLE numbers (id integer PRIMARY KEY)")
    connection.execute("INSERT INTO numbers SELECT * FROM generate_series(1, 200)")
    try:
        actual_sum = connection.execute(
            f"SELECT sum((id || repeat('7', {digit_count}))::numeric) FROM numbers"
        ).fetchone()[0]
    except psycopg.Error as error:
        report_result(False, f"the query failed with {error.sqlstate}")
report_result(actual_sum == expected_sum, f"the sum differs from the expected one by {int(actual_sum) - expected_sum}")
