"""`cohash load` stores the header of a concatenated file as a row, if it is quoted and follows a byte order mark.

Promise (CLI-5): a repeated header stops the load.

Trigger: two concatenated files with a byte order mark and quoted names, as the console's export
and `--format spreadsheet` write them, for a table of text columns. The control has one header.

Expected: the two rows of data, or a nonzero exit code.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

HEADER = '\ufeff"code","name"\n'
TEXT = HEADER + '"a","apple"\n' + ("" if IS_CONTROL else HEADER) + '"b","pear"\n'
EXPECTED_ROWS = [("a", "apple"), ("b", "pear")]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE items (code text, name text)")
    input_path = cluster.directory.parent / "items.csv"
    input_path.write_bytes(TEXT.encode())
    loader = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), str(input_path)], capture_output=True, text=True, timeout=120
    )
    stored_rows = connection.execute("SELECT code, name FROM items ORDER BY code").fetchall()
is_refused = loader.returncode != 0 and not stored_rows and not IS_CONTROL
report_result(
    is_refused or stored_rows == EXPECTED_ROWS,
    f"exit code {loader.returncode}; stored {stored_rows}, expected {EXPECTED_ROWS} or a refusal",
)
