"""Under grouping sets, keys are matched after expressions are lowered, so exact answers have wrong values.

Promise (docs/sql.md): ROLLUP, CUBE and GROUPING SETS follow PostgreSQL 15, which gave the expected rows.

Trigger: a key equals a part of the lowered form of nullif or IS NOT NULL; two keys have one lowered form; or a key is
current_date, and an expression or HAVING reads it. `--control` has the same reports without those coincidences.
"""
from collections import Counter

from harness import IS_CONTROL, report_result, start_cluster

# The query, the text in place of {} with and without the trigger, and the expected rows.
CASES = [
    ("SELECT nullif(discount, 0), count(*) FROM sales GROUP BY GROUPING SETS (({}), (discount))",
     "discount = 0", "discount < 1", [(None, 1), (None, 1), (None, 2), (7, 2)]),
    ("SELECT coupon IS NOT NULL, count(*) FROM sales GROUP BY GROUPING SETS (({}), (coupon))",
     "coupon IS NULL", "discount < 1", [(False, 1), (False, 2), (False, 1), (True, 2)]),
    ("SELECT mod(discount, 2), {0}, count(*) FROM sales GROUP BY ROLLUP (mod(discount, 2), {0})",
     "discount % 2", "discount % 6", [(0, 0, 1), (1, 1, 2), (0, None, 1), (1, None, 2), (None, None, 3)]),
    ("SELECT 'web' AS channel, {} AS source, count(*) FROM sales GROUP BY ROLLUP (1, 2)",
     "'web'", "left('web' || id, 3)", [("web", "web", 3), ("web", None, 3), (None, None, 3)]),
    ("SELECT {0} IS NULL, count(*) FROM sales GROUP BY ROLLUP ({0})",
     "current_date", "id > 0", [(False, 3), (True, 3)]),
    ("SELECT count(*) FROM sales GROUP BY ROLLUP ({0}) HAVING {0} IS NOT NULL",
     "current_date", "id > 0", [(3,)]),
]

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, discount int, coupon text)")
    connection.execute("INSERT INTO sales VALUES (1, 0, NULL), (2, 7, 'a'), (3, 7, 'a')")
    failure_count = 0
    for template, trigger_text, control_text, expected in CASES:
        sql = template.format(control_text if IS_CONTROL else trigger_text)
        observed = connection.execute(sql).fetchall()
        if Counter(observed) != Counter(expected):
            failure_count += 1
            print(f"{sql}\n  expected {expected}\n  observed {observed}")
report_result(failure_count == 0, f"{failure_count} of {len(CASES)} answers are wrong")
