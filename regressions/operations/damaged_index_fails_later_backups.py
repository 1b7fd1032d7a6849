"""BAK-2: a further backup writes again what the latest backup has in a damaged file.

One bit of the latest backup's index file is flipped, and the backup to that directory is repeated.

Expected: the backup succeeds.
With the bug, it and every later backup to that directory fail.
--control flips a bit of a data file instead.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 4, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
    backup_directory = cluster.directory.parent / "backup"
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 1000) id")
    connection.execute(f"BACKUP TO '{backup_directory}'")
    damaged_file = min(backup_directory.glob("data/*.pieces" if IS_CONTROL else "*.index"))
    content = bytearray(damaged_file.read_bytes())
    content[len(content) // 2] ^= 1
    damaged_file.write_bytes(content)
    connection.execute("INSERT INTO sales VALUES (0)")
    outcomes = [execute_statement(connection, f"BACKUP TO '{backup_directory}'") for _ in range(2)]
report_result(outcomes == ["committed"] * 2, f"the next two backups ended with {outcomes}")
