"""`cohash load` commits the first members of a gzip file and omits the rest, if a later member's header is damaged.

Promise (CLI-3): all rows of a command's files commit, or none.

Trigger: three gzip members, as `bgzip` or `gzip >>` write them, with one bit flipped in the first
byte of the second. A file that is truncated inside that header has the same effect. `gzip -t`
reports both. The control is undamaged.

Expected: all 300 rows, or a nonzero exit code.
"""

import gzip
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

TEXTS = [
    ("" if start else "id\n") + "".join(f"{number}\n" for number in range(start, start + 100))
    for start in (0, 100, 200)
]
members = [bytearray(gzip.compress(text.encode())) for text in TEXTS]
members[1][0] ^= 0 if IS_CONTROL else 1
EXPECTED_ROWS = [(300,)]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE items (id integer PRIMARY KEY)")
    input_path = cluster.directory.parent / "items.csv"
    input_path.write_bytes(b"".join(members))
    loader = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), str(input_path)], capture_output=True, text=True, timeout=120
    )
    stored_rows = connection.execute("SELECT count(*) FROM items HAVING count(*) > 0").fetchall()
is_refused = loader.returncode != 0 and not stored_rows and not IS_CONTROL
report_result(
    is_refused or stored_rows == EXPECTED_ROWS,
    f"exit code {loader.returncode}; stored {stored_rows}, expected {EXPECTED_ROWS} or a refusal",
)
