"""`cohash load` loads the old files of a directory again if it was moved and has gained a file.

Promise (CLI-8; docs/cli.md, "Many batches"): `--duplicates skip` omits the files that were loaded.

Trigger: a loaded directory is moved, and a file is added. The control does not move it.

Expected: the table has each row once.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster


def run_loader(url: str, *arguments: object) -> int:
    return subprocess.run([COHASH, "load", "--url", url, *map(str, arguments)], timeout=120).returncode


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE notes (id integer)")
    directory = cluster.directory.parent / "first" / "day"
    directory.mkdir(parents=True)
    (directory / "notes.1.csv").write_text("id\n1\n")
    assert run_loader(cluster.get_url(), directory) == 0
    if not IS_CONTROL:
        directory = directory.parent.rename(directory.parent.with_name("second")) / "day"
    (directory / "notes.2.csv").write_text("id\n2\n")
    run_loader(cluster.get_url(), "--duplicates=skip", directory)
    stored_ids = [row[0] for row in connection.execute("SELECT id FROM notes ORDER BY id")]
report_result(stored_ids == [1, 2], f"stored {stored_ids}, expected [1, 2]")
