"""Under ROLLUP, a select item matches a key that is only part of its lowered form, or misses one that PostgreSQL matches.

Promise (docs/sql.md): an exact answer equals PostgreSQL's.

Trigger: the item is NOT IN or NOT LIKE beside the key IN or LIKE; concat converts a column whose cast is a key; or
NOT IN has one value beside the key <>. `--control` has the key itself as the item.

Expected: the subtotal rows of PostgreSQL 15.
"""
from harness import IS_CONTROL, report_result, start_cluster

# The column, the key, the select item, and the subtotal's value of the key and of the item.
CASES = [("id", "id IN (1, 2)", "CASE WHEN id NOT IN (1, 2) THEN 'other' ELSE 'all' END", "false", "all"),
         ("name", "name LIKE 'a%'", "name NOT LIKE 'a%'", "false", None),
         ("id", "id::text", "concat('item ', id)", "3", "item "),
         ("id", "id <> 1", "id NOT IN (1)", "true", "true")]
QUERY = "SELECT ({2})::text FROM items GROUP BY GROUPING SETS (({1}), ({0})) HAVING grouping({0}) = 1"

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE items (id int, name text)")
    connection.execute("INSERT INTO items VALUES (3, 'cd')")
    differences = []
    for column, key, item, key_value, item_value in CASES:
        expected = [(key_value if IS_CONTROL else item_value,)]
        observed = connection.execute(QUERY.format(column, key, key if IS_CONTROL else item)).fetchall()
        if observed != expected:
            differences.append(f"{item} by {key}: expected {expected}; observed {observed}")
report_result(not differences, "\n".join(differences) or "all cases match")
