"""Under ROLLUP, a select item misses the key that PostgreSQL and release 0.4.0 match, so subtotal rows have NULL.

Promise (docs/sql.md): an exact answer equals PostgreSQL's.

Trigger: the item and the key are spellings that PostgreSQL parses to one expression. `--control` has equal spellings.

Expected: the rows equal those with equal spellings, as in PostgreSQL 15.
"""
from harness import IS_CONTROL, report_result, start_cluster

# The column, the select item and the key.
CASES = [("created", "created::date", "date(created)"), ("id", "id IN (1)", "id = 1"),
         ("id", "id NOT IN (1, 2)", "id <> ALL (ARRAY[1, 2])"), ("name", "name !~~ 'a%'", "name NOT LIKE 'a%'")]
QUERY = "SELECT {0}::text, ({1})::text, count(*) FROM items GROUP BY ROLLUP ({2}, {0}) ORDER BY 1, 2, 3"

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE items (id int, name text, created timestamp)")
    connection.execute("INSERT INTO items VALUES (1, 'ab', '2024-01-01 10:00'), (3, 'cd', '2024-01-02 11:00')")
    differences = []
    for column, item, key in CASES:
        expected = connection.execute(QUERY.format(column, key, key)).fetchall()
        observed = connection.execute(QUERY.format(column, key if IS_CONTROL else item, key)).fetchall()
        if observed != expected:
            differences.append(f"{item} by {key}: expected {expected}; observed {observed}")
report_result(not differences, "\n".join(differences) or "all cases match")
