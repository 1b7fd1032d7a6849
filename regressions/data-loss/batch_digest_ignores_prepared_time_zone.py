"""LOAD-4: other rows under a committed batch id fail with 23505, and are never acknowledged as a resend.

Trigger: two sessions prepare the same INSERT of a timestamptz literal under different values of TimeZone, and execute it
under UTC with one batch id. A prepared literal keeps the TimeZone of its PREPARE, so the rows differ.
With the bug, the second batch gets "already committed", and its row is not stored.
--control also executes each statement under the TimeZone of its PREPARE.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

outcomes = []
with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE closings (closed_at timestamptz); CREATE TABLE sent (closed_at timestamptz)")
    for time_zone in ("Asia/Tokyo", "UTC"):
        with cluster.open_connection() as sender:
            sender.execute(f"SET TimeZone = '{time_zone}'")
            for table in ("closings", "sent"):
                sender.execute(f"PREPARE insert_{table} AS INSERT INTO {table} VALUES ('2027-01-01 00:00')")
            if not IS_CONTROL:
                sender.execute("SET TimeZone = 'UTC'")
            sender.execute("EXECUTE insert_sent")
            outcomes.append(execute_statement(sender, "BEGIN; SET LOCAL cohash.batch_id = 'a'; EXECUTE insert_closings; COMMIT"))
    value_count = connection.execute("SELECT count(DISTINCT closed_at) FROM sent").fetchone()[0]
expected = ["committed", "23505" if value_count == 2 else "committed"]
report_result(outcomes == expected, f"expected {expected} for {value_count} distinct values; observed {outcomes}")
