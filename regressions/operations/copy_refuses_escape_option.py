"""COPY FROM refuses the documented ESCAPE option, so a file of COPY TO with it does not load back.

Promise (docs/sql.md, "COPY"): `DELIMITER`, `NULL`, `QUOTE` and `ESCAPE` are "as in PostgreSQL". The listed
differences of COPY FROM do not mention ESCAPE.

Trigger: the CSV data escapes a quote with a backslash. `--control` doubles the quote and omits the option.

Expected: the row is stored, as PostgreSQL 15 stores it.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE products (product_id integer, name text)")
    option, line = ("", '1,"5"" pipe"\n') if IS_CONTROL else (", ESCAPE '\\'", '1,"5\\" pipe"\n')
    try:
        with connection.cursor().copy(f"COPY products FROM STDIN (FORMAT csv{option})") as copy:
            copy.write(line)
        outcome = connection.execute("SELECT * FROM products").fetchall()
    except psycopg.Error as error:
        outcome = f"{error.sqlstate}: {error}"
report_result(outcome == [(1, '5" pipe')], f"""expected [(1, '5" pipe')]; observed {outcome}""")
