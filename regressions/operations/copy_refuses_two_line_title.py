"""COPY with HEADER no longer finds the column names if a spreadsheet title has a second line.

Promise (LOAD-13; docs/sql.md): `HEADER true` skips a title and the column names below it if no line
of the title can be a row. Release bb043029 loaded this file rightly.

Trigger: the title's second line is padded with commas, as spreadsheets do. It cannot be a row,
because `city` is NOT NULL, and such a line is skipped as the first one. The control omits it.

Expected: the table has only the data row.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

TITLE = "Store list,,\n" + ("" if IS_CONTROL else "Generated on Monday,,\n")
EXPECTED = [("North", "Oslo", "0150")]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE stores (name text, city text NOT NULL, zip text)")
    try:
        with connection.cursor().copy("COPY stores FROM STDIN (FORMAT csv, HEADER true)") as copy:
            copy.write(TITLE + "name,city,zip\nNorth,Oslo,0150\n")
    except psycopg.Error as error:
        print(error)
    rows = connection.execute("SELECT * FROM stores").fetchall()
report_result(rows == EXPECTED, f"rows {rows}, expected {EXPECTED}")
