"""ANS-11: the output of COPY t TO loads back.

INSERT stores a value that is longer than a field of COPY may be. With --control, it is within that limit.

Expected: the INSERT is refused, or the export loads back.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

VALUE = "x" * (1_000_000 if IS_CONTROL else 1_100_000)

with start_cluster() as cluster, cluster.open_connection() as connection:
    for table in ("notes", "copied_notes"):
        connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, body text)")
    try:
        connection.execute("INSERT INTO notes VALUES (1, %s)", [VALUE])
    except psycopg.errors.ProgramLimitExceeded:
        report_result(not IS_CONTROL, "the INSERT was refused")
    with connection.cursor().copy("COPY notes TO STDOUT") as export:
        data = b"".join(bytes(block) for block in export)
    try:
        with connection.cursor().copy("COPY copied_notes FROM STDIN") as copy:
            copy.write(data)
    except psycopg.Error as error:
        report_result(False, f"the export did not load: {error.sqlstate} {error.diag.message_primary}")
report_result(True, "the export loaded back")
