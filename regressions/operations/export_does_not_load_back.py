"""ANS-11, LOAD-12: the output of COPY t TO loads back.

A value of 800,000 characters, which is within the field limit, has 400,000 line breaks. The text
format escapes each with two characters, and COPY FROM applies the limit to the escaped text.

Expected: the export loads into a second table. With --control, the value has no line breaks.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

VALUE = ("a " if IS_CONTROL else "a\n") * 400_000

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    for table in ("notes", "restored_notes"):
        connection.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, body text)")
    connection.execute("INSERT INTO notes VALUES (1, %s)", [VALUE])
    with connection.cursor().copy("COPY notes TO STDOUT") as copy:
        export = b"".join(bytes(chunk) for chunk in copy)
    try:
        with connection.cursor().copy("COPY restored_notes FROM STDIN") as copy:
            copy.write(export)
    except psycopg.Error as error:
        report_result(False, f"loading the export failed with {error.sqlstate}: {error.diag.message_primary}")
    is_equal = connection.execute("SELECT body FROM restored_notes").fetchall() == [(VALUE,)]
    report_result(is_equal, f"the export loaded; the value is unchanged: {is_equal}")
