"""LOAD-5: a transaction that conflicts with a concurrent schema change fails with 40001, not with an internal error.

Trigger: a transaction truncates notes and then runs a large UPDATE of its parent accounts, which stages the TRUNCATE.
Another session drops notes before the COMMIT.

Expected: the COMMIT succeeds or fails with 40001, and accounts agrees with that outcome.
--control drops an unrelated table.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

ROW_COUNT = 200_000

with start_cluster(2, 4) as cluster, cluster.open_connection() as writer, cluster.open_connection() as remover:
    writer.execute(
        "CREATE TABLE accounts (account_id bigint PRIMARY KEY, balance bigint) DISTRIBUTED BY (account_id);"
        "CREATE TABLE notes (account_id bigint) COLOCATE WITH accounts (account_id);"
        "CREATE TABLE unrelated AS SELECT g FROM generate_series(1, 100) g DISTRIBUTED BY (g)"
    )
    writer.execute(
        "INSERT INTO accounts SELECT a * 1000 + b, 0 "
        f"FROM generate_series(1, {ROW_COUNT // 1000}) a, generate_series(0, 999) b"
    )
    writer.execute("INSERT INTO notes VALUES (1000)")
    writer.execute("BEGIN; TRUNCATE notes; UPDATE accounts SET balance = balance + 1")
    remover.execute(f"DROP TABLE {'unrelated' if IS_CONTROL else 'notes'}")
    outcome = execute_statement(writer, "COMMIT")
    remover.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '60s'")
    (total,) = remover.execute("SELECT sum(balance) FROM accounts").fetchone()
    report_result(
        (outcome, total) in (("committed", ROW_COUNT), ("40001", 0)),
        f"expected a commit or 40001; observed {outcome}, and a total balance of {total}",
    )
