"""CREATE TABLE AS grants a copy of a version from before a grant to PUBLIC if a recursive query reads the table.

Promise (docs/privileges.md): a grant does not reveal values that were masked before it. CREATE TABLE AS gets no automatic
grant if it reads "versions from before a grant".
Trigger: a card number is masked, and the table is then granted to PUBLIC. An admin pins the earlier version, and copies
the result of a WITH RECURSIVE query over that table.
--control copies the table without a recursion.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

RECURSION = """WITH RECURSIVE chain AS (
    SELECT card, 1 AS depth FROM finance.cards UNION ALL SELECT card, depth + 1 FROM chain WHERE depth < 2) TABLE chain"""

with start_cluster(2, 4) as cluster:
    admin, outsider = (cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") for _ in range(2))
    admin.execute("""
        CREATE ROLE outsider; CREATE SCHEMA finance; GRANT USAGE ON SCHEMA finance TO PUBLIC;
        CREATE TABLE finance.cards (id integer PRIMARY KEY, card text); INSERT INTO finance.cards VALUES (1, '4111-1111')""")
    load_version = admin.execute("SELECT cohash_load_version(), count(*) FROM finance.cards").fetchone()[0]
    admin.execute("UPDATE finance.cards SET card = 'masked'")
    admin.execute("GRANT SELECT ON finance.cards TO PUBLIC")
    admin.execute(f"SET cohash.load_version = {load_version}")
    admin.execute(f"CREATE TABLE audit AS {'TABLE finance.cards' if IS_CONTROL else RECURSION}")
    outsider.execute("SET ROLE outsider")
    outcome = execute_statement(outsider, "TABLE audit")
    observation = outsider.execute("TABLE audit").fetchall() if outcome == "committed" else outcome
report_result(outcome == "42501", f"expected 42501 for a role without grants; observed {observation}")
