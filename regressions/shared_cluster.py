"""Holds a cluster that several scripts use in turn. `argv[1:]` are the arguments of `start_cluster`.

It prints the cluster's directory. For each line of standard input it drops what a script has created, and prints the
directory again. It exits instead if the cluster then differs from a new one.
"""

import signal
import sys
import time
from typing import Any

import psycopg
from harness import Cluster, is_running, start_cluster
from psycopg import sql

RESET_TIMEOUT_SECONDS = 10
# SIGALRM then ends this process, so that a server that hangs in a reset cannot block the run.
HANG_TIMEOUT_SECONDS = 180
STATE_QUERIES = (
    "SELECT oid, nspname, nspowner, nspacl::text, obj_description(oid, 'pg_namespace') FROM pg_namespace",
    "SELECT oid, relname FROM pg_class",
    "SELECT oid, proname FROM pg_proc",
    "SELECT * FROM pg_roles",
    "SELECT * FROM pg_auth_members",
    "SELECT * FROM pg_default_acl",
    "SELECT name, setting FROM pg_settings",
    "SELECT * FROM cohash.batches WHERE batch_id IS NOT NULL",
    "SELECT * FROM cohash.split_keys",
    "SELECT * FROM cohash.lost_partitions",
    "SELECT partition_index, node_ids, row_count FROM cohash.partitions",
    "SELECT quorum_available, healthy_partition_count FROM cohash.cluster",
)
# Each query lists the names of one kind of object. All tables go in one statement, since a parent cannot go alone.
NAME_QUERIES = {
    "VIEW": "SELECT schemaname, viewname FROM pg_views WHERE schemaname NOT IN {system_schemas}",
    "TABLE": "SELECT schemaname, tablename FROM pg_tables WHERE schemaname NOT IN {system_schemas}",
    "SCHEMA": "SELECT nspname FROM pg_namespace WHERE nspname NOT IN {system_schemas} AND nspname <> 'public'",
}
SYSTEM_SCHEMAS = "('pg_catalog', 'information_schema', 'cohash')"


def open_session(cluster: Cluster) -> psycopg.Connection[Any]:
    return cluster.open_connection(options="-c cohash.deadline=60s -c cohash.answer_mode=exact")


def read_state(cluster: Cluster) -> dict[str, list[str]]:
    with open_session(cluster) as connection:
        return {query: sorted(map(repr, connection.execute(query))) for query in STATE_QUERIES}


def wait_for_state(cluster: Cluster, expected_state: dict[str, list[str]]) -> list[str]:
    """Returns the queries whose results still differ at the timeout. Replicas apply a drop after its commit."""
    deadline = time.monotonic() + RESET_TIMEOUT_SECONDS
    while True:
        changed_queries = [query for query, rows in read_state(cluster).items() if rows != expected_state[query]]
        if not changed_queries or time.monotonic() > deadline:
            return changed_queries
        time.sleep(0.5)


def drop_objects(cluster: Cluster) -> None:
    with open_session(cluster) as connection:
        for kind, query in NAME_QUERIES.items():
            if names := [
                sql.Identifier(*row) for row in connection.execute(query.format(system_schemas=SYSTEM_SCHEMAS))
            ]:
                connection.execute(sql.SQL("DROP {} {} CASCADE").format(sql.SQL(kind), sql.SQL(", ").join(names)))
        for (name,) in connection.execute("SELECT proname FROM pg_proc").fetchall():
            connection.execute(sql.SQL("DROP FUNCTION IF EXISTS {} CASCADE").format(sql.Identifier(name)))


def main() -> None:
    with start_cluster(*sys.argv[1:]) as cluster:
        cluster.run_command("wait")
        initial_state = read_state(cluster)
        print(cluster.directory, flush=True)
        for _ in sys.stdin:
            signal.alarm(HANG_TIMEOUT_SECONDS)
            drop_objects(cluster)
            if changed_queries := wait_for_state(cluster, initial_state):
                sys.exit(f"after the reset, these queries have other results than at the start: {changed_queries}")
            if not all(map(is_running, cluster.list_processes())):
                sys.exit("a process has exited")
            signal.alarm(0)
            print(cluster.directory, flush=True)


if __name__ == "__main__":
    main()
