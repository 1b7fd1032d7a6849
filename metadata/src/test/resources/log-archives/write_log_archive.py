"""Runs random overlapping transactions on a release, and archives its Raft log with the outcome of each entry.

Usage, from the project's root: PYTHONPATH=regressions python3 write_log_archive.py PATH_OF_BIN_COHASH OUTPUT_FILE
A statement that the release does not support fails, and adds no entry.
"""

import collections
import contextlib
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import execute_statement, start_cluster

STATEMENT_COUNT = 3000
ROLE_NAMES = ["role_0", "role_1", "role_2"]
COLUMNS = "(id integer PRIMARY KEY, parent_id integer, amount integer)"
# Each template has its weight.
TEMPLATES = {
    "BEGIN": 10,
    "COMMIT": 14,
    "SET LOCAL cohash.batch_id = 'batch {key}'": 2,
    "CREATE TABLE {table} " + COLUMNS + " DISTRIBUTED BY (id)": 4,
    "CREATE TABLE IF NOT EXISTS {table} " + COLUMNS + " DISTRIBUTED REPLICATED": 1,
    "CREATE TABLE {table} " + COLUMNS + " COLOCATE WITH {other_table} (parent_id)": 2,
    "CREATE TABLE {table} " + COLUMNS + " COLOCATE WITH {other_table} (parent_id) ON DELETE CASCADE": 2,
    "CREATE TABLE {table} (id integer PRIMARY KEY, parent_id integer REFERENCES {other_table}, amount integer)": 1,
    "CREATE TABLE {table} AS SELECT id, parent_id, amount FROM {other_table}": 1,
    "DROP TABLE {table}": 2,
    "DROP TABLE IF EXISTS {table} CASCADE": 2,
    "TRUNCATE {table}": 1,
    "ALTER TABLE {table} RENAME TO {local_table}": 5,
    "ALTER TABLE {table} ADD COLUMN {column} text": 2,
    "ALTER TABLE {table} ADD COLUMN {column} text DEFAULT 'a'": 1,
    "ALTER TABLE {table} DROP COLUMN {column}": 2,
    "ALTER TABLE {table} RENAME COLUMN {column} TO {other_column}": 2,
    "ALTER TABLE {table} ALTER COLUMN amount SET DEFAULT {key}": 1,
    "ALTER TABLE {table} ALTER COLUMN amount SET NOT NULL": 1,
    "ALTER TABLE {table} ALTER COLUMN amount TYPE bigint": 1,
    "ALTER TABLE {table} ADD CHECK (amount >= 0)": 1,
    "CREATE OR REPLACE VIEW {view} AS SELECT id FROM {table}": 4,
    "CREATE VIEW {view} AS SELECT id FROM {other_view}": 1,
    "CREATE VIEW {view} AS SELECT {function}(id) AS id FROM {table}": 1,
    "ALTER VIEW {view} RENAME TO view_0": 1,
    "DROP VIEW IF EXISTS {view} CASCADE": 4,
    "INSERT INTO {table} (id, parent_id, amount) VALUES ({key}, {parent_key}, 1)": 8,
    "INSERT INTO {table} (id, parent_id, amount) VALUES ({parent_key}, {parent_key}, 2)"
    " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount": 6,
    "UPDATE {table} SET amount = amount + 1 WHERE id < {key}": 2,
    "DELETE FROM {table} WHERE id = {parent_key}": 3,
    "CREATE ROLE {role} ACCESS loader": 2,
    "ALTER ROLE {role} ACCESS read_only": 1,
    "ALTER ROLE {role} ACCESS admin": 1,
    "ALTER ROLE {role} SET cohash.deadline = '{key}s'": 1,
    "DROP ROLE {role}": 1,
    "GRANT {role} TO {other_role}": 1,
    "SET LOCAL ROLE {role}": 1,
    "GRANT ALL ON {table} TO {role}": 1,
    "REVOKE ALL ON {table} FROM {role}": 1,
    "GRANT ALL ON SCHEMA {schema} TO {role}": 1,
    "REVOKE USAGE ON SCHEMA {schema} FROM {role}": 1,
    "ALTER TABLE {table} OWNER TO {role}": 1,
    "ALTER SCHEMA {schema} OWNER TO {role}": 1,
    "REASSIGN OWNED BY {role} TO {other_role}": 1,
    "DROP OWNED BY {role} CASCADE": 1,
    "CREATE SCHEMA {schema}": 2,
    "ALTER SCHEMA {schema} RENAME TO {other_schema}": 1,
    "ALTER SCHEMA {schema} SET (max_rows = {parent_key})": 1,
    "DROP SCHEMA {schema} CASCADE": 1,
    "CREATE OR REPLACE FUNCTION {function}(value integer) RETURNS integer LANGUAGE sql RETURN value + {key}": 2,
    "DROP FUNCTION {function}": 1,
    "COMMENT ON TABLE {table} IS 'comment {key}'": 1,
}


def generate_statement(generator: random.Random) -> str:
    def choose_name(prefix: str, count: int) -> str:
        return f"{prefix}_{generator.randrange(count)}"

    def choose_qualified_name(prefix: str, count: int) -> str:
        return (choose_name("schema", 2) + "." if generator.random() < 0.15 else "") + choose_name(prefix, count)

    values = {
        "key": generator.randrange(1, 60),
        "parent_key": generator.randrange(1, 5),
        "local_table": choose_name("table", 6),
    }
    for prefix in ("", "other_"):
        values |= {
            prefix + "table": choose_qualified_name("table", 5),
            prefix + "view": choose_qualified_name("view", 2),
            prefix + "function": choose_qualified_name("function", 2),
            prefix + "column": choose_name("column", 2),
            prefix + "schema": choose_name("schema", 2),
            prefix + "role": generator.choice(ROLE_NAMES),
        }
    return generator.choices(list(TEMPLATES), list(TEMPLATES.values()))[0].format(**values)


def link_segments(data_directory: Path, output_directory: Path) -> None:
    """Gives each log segment a hard link, named by its first index, because a snapshot deletes segments."""
    for path in data_directory.glob("raft/*/current/log_*"):
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            os.link(path, output_directory / path.name.rsplit("_", 1)[1].split("-")[0])


def write_archive(executable: Path, output_file: str) -> None:
    generator = random.Random(1)
    outcome_counts: collections.Counter[str] = collections.Counter()
    with start_cluster(4, 4, executable=str(executable)) as cluster:
        connections = [cluster.open_connection(prepare_threshold=None) for _ in range(4)]
        nodes = cluster.list_processes("node")
        coordinator = cluster.list_processes("coordinator")[0]
        segment_directory = cluster.directory.parent / "segments"
        segment_directory.mkdir()
        for index in range(STATEMENT_COUNT):
            link_segments(Path(coordinator["data_directory"]), segment_directory)
            if index == STATEMENT_COUNT // 4:
                cluster.kill_process(nodes[0])
                time.sleep(5)
            elif index == STATEMENT_COUNT // 3:
                cluster.start_process(nodes[0])
            elif index == STATEMENT_COUNT // 2:
                # A purge waits for open transactions.
                for connection in connections:
                    connection.execute("ROLLBACK")
                # In release 0.2.0 it also waits for batches that no node can apply.
                timer = threading.Timer(20, connections[0].cancel)
                timer.start()
                execute_statement(connections[0], "PURGE DELETED ROWS")
                timer.cancel()
                execute_statement(connections[0], "DECOMMISSION NODE 3")
            connection = generator.choice(connections)
            outcome = execute_statement(connection, generate_statement(generator))
            outcome_counts[outcome] += 1
            if outcome != "committed":
                connection.execute("ROLLBACK")
        cluster.kill_process(coordinator)
        link_segments(Path(coordinator["data_directory"]), segment_directory)
        print(dict(outcome_counts))
        subprocess.run(
            [
                f"{os.environ['JAVA_HOME']}/bin/java",
                "--class-path",
                f"{executable.parent.parent}/cli/target/lib/*",
                Path(__file__).with_name("LogArchiveWriter.java"),
                output_file,
                *sorted(segment_directory.iterdir(), key=lambda path: int(path.name)),
            ],
            check=True,
        )


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]).resolve(), sys.argv[2])
