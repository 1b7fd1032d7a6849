"""LOAD-4: other rows under a committed batch id fail with 23505, and are never acknowledged as a resend.

Trigger: two roles, each with a schema of its name, run the same INSERT of current_schema() into public.totals under one
batch id. One role then does the same with current_setting('application_name'), under two values of that setting.
With the bug, the second batch of each pair gets "already committed", and its row is not stored.
--control uses current_user for both pairs, under two roles.
"""

import psycopg
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

SETUP = """
    CREATE TABLE totals (source text, amount integer);
    CREATE ROLE north PASSWORD 'secret' ACCESS loader; CREATE SCHEMA north AUTHORIZATION north;
    CREATE ROLE south PASSWORD 'secret' ACCESS loader; CREATE SCHEMA south AUTHORIZATION south"""
# For each batch id: the stored expression, and the role and application_name of both attempts.
CASES = {
    "schema": ("current_schema()", [("north", "etl"), ("south", "etl")]),
    "setting": ("current_setting('application_name')", [("north", "web"), ("north", "shop")]),
}
CONTROL_CASE = ("current_user", [("north", "etl"), ("south", "etl")])

outcomes = {}
with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    with cluster.open_connection() as connection:
        connection.execute(SETUP)
    for batch_id, case in CASES.items():
        expression, sessions = CONTROL_CASE if IS_CONTROL else case
        sql = f"BEGIN; SET LOCAL cohash.batch_id = '{batch_id}'; INSERT INTO public.totals VALUES ({expression}, 1); COMMIT"
        for user, application_name in sessions:
            with psycopg.connect(
                cluster.get_url(), user=user, password="secret", application_name=application_name, autocommit=True
            ) as sender:
                outcomes.setdefault(batch_id, []).append(execute_statement(sender, sql))
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s") as connection:
        rows = connection.execute("SELECT source FROM totals ORDER BY 1").fetchall()
expected = {batch_id: ["committed", "23505"] for batch_id in CASES}
report_result(outcomes == expected, f"expected {expected}; observed {outcomes}, with the rows {rows}")
