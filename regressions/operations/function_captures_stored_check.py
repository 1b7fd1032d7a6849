"""A new function captures a call in a stored CHECK or DEFAULT, and its table refuses every write.

Promise (issue 49): functions resolve as in PostgreSQL 15, where a constraint keeps the function of its creation.
Release 0.4.0 accepts these statements.

Trigger: public.sign(integer) and public.ceil(integer) are created after the tables. `--control` leaves them out.

Expected: both inserts commit.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE checked (id int PRIMARY KEY, quantity int CHECK (sign(quantity) >= 0))")
    connection.execute("CREATE TABLE defaulted (id int PRIMARY KEY, weight float8 DEFAULT ceil(3))")
    if not IS_CONTROL:
        for name in "sign", "ceil":
            connection.execute(f"CREATE FUNCTION public.{name}(x int) RETURNS int LANGUAGE sql RETURN -7")
    outcomes = [execute_statement(connection, sql)
                for sql in ("INSERT INTO checked VALUES (1, 1)", "INSERT INTO defaulted (id) VALUES (1)")]
report_result(outcomes == ["committed"] * 2, f"expected two commits; observed {outcomes}")
