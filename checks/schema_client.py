"""Changes the schema and the privileges while batches load, and records each step.

Each step goes to a random coordinator, and so also checks that the acknowledged one before it is visible everywhere.
"""

import time
from random import Random

from client import Connection, Endpoint, SqlError, describe_error
from history import HistoryWriter
from load_client import DISK_FAILURES, RETRY_DELAY_SECONDS, RETRYABLE_FAILURES, TIMEOUT_SECONDS, UNKNOWN_OUTCOMES
from schema import ALTERED_TABLES

STEP_TIMEOUT_SECONDS = 180
UNDEFINED_TABLE = "42P01"
INSUFFICIENT_PRIVILEGE = "42501"
DISTRIBUTIONS = ("DISTRIBUTED REPLICATED", "DISTRIBUTED BY (id)", "COLOCATE WITH {prefix}shippers (shipper_code)")


class SchemaClient:
    def __init__(
        self,
        endpoints: list[Endpoint],
        reader_endpoints: list[Endpoint],
        prefix: str,
        history: HistoryWriter,
        random: Random,
    ) -> None:
        self._reader_endpoints = reader_endpoints
        self._endpoints, self._prefix, self._history, self._random = endpoints, prefix, history, random
        # A statement whose outcome is unknown may take effect later, even after a later statement.
        self._has_unknown_outcome = False

    def run_round(self, round_index: int) -> None:
        """Takes a schema and its table from creation to deletion, and adds a column to a table that is being loaded."""
        self._has_unknown_outcome = False
        schema = f"{self._prefix}scratch_{round_index}"
        table = f"{schema}.items"
        self._run_step(f"CREATE SCHEMA IF NOT EXISTS {schema}")
        distribution = self._random.choice(DISTRIBUTIONS).format(prefix=self._prefix)
        self._run_step(f"CREATE TABLE IF NOT EXISTS {table} (id bigint PRIMARY KEY, shipper_code text) {distribution}")
        self._run_step(f"INSERT INTO {table} SELECT generate_series(1, 50) ON CONFLICT DO NOTHING")
        self._run_step(f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS added bigint")
        self._run_step(
            f"INSERT INTO {table} SELECT i, NULL, 2 FROM generate_series(41, 60) i"
            " ON CONFLICT (id) DO UPDATE SET added = 2"
        )
        query = f"SELECT concat_ws(' ', count(*), sum(id), sum(added)) FROM {table}"
        self._run_step(query, "60 1830 40")
        self._check_privileges(schema, table)
        self._run_step(f"DROP SCHEMA IF EXISTS {schema} CASCADE")
        if not self._has_unknown_outcome:
            self._run_step(query, UNDEFINED_TABLE)
        altered_table = self._prefix + self._random.choice(ALTERED_TABLES)
        self._run_step(f"ALTER TABLE {altered_table} ADD COLUMN IF NOT EXISTS added_{round_index} text")

    def _check_privileges(self, schema: str, table: str) -> None:
        """Grants the reader role a view of some rows of `table`, redefines the view, and revokes it."""
        role, view = self._reader_endpoints[0].user, f"{schema}.visible_items"
        query = f"SELECT sum(id) FROM {view}"
        self._run_step(f"CREATE OR REPLACE VIEW {view} AS SELECT id FROM {table} WHERE added = 2")
        self._run_step(query, INSUFFICIENT_PRIVILEGE, self._reader_endpoints)
        self._run_step(f"GRANT USAGE ON SCHEMA {schema} TO {role}; GRANT SELECT ON {view} TO {role}")
        self._run_step(query, "1010", self._reader_endpoints)
        self._run_step(f"SELECT sum(id) FROM {table}", INSUFFICIENT_PRIVILEGE, self._reader_endpoints)
        self._run_step(f"CREATE OR REPLACE VIEW {view} AS SELECT id FROM {table} WHERE id <= 10")
        if not self._has_unknown_outcome:
            self._run_step(query, "55", self._reader_endpoints)
        self._run_step(f"REVOKE SELECT ON {view} FROM {role}")
        if not self._has_unknown_outcome:
            self._run_step(query, INSUFFICIENT_PRIVILEGE, self._reader_endpoints)

    def _run_step(self, sql: str, expected: str = "", endpoints: list[Endpoint] | None = None) -> None:
        """`expected` is a query's first value, an SQLSTATE, or empty for a statement's success."""
        started_at = time.time()
        while True:
            error = None
            try:
                actual = self._read_value(self._random.choice(endpoints or self._endpoints), sql)
            except (OSError, SqlError) as exception:
                error = describe_error(exception)
                actual = error["sqlstate"]
            self._has_unknown_outcome |= actual in UNKNOWN_OUTCOMES
            is_retryable = error and actual in UNKNOWN_OUTCOMES | RETRYABLE_FAILURES | DISK_FAILURES
            if actual == expected or not is_retryable or time.time() > started_at + STEP_TIMEOUT_SECONDS:
                break
            time.sleep(RETRY_DELAY_SECONDS)
        outcome = {"expected": expected, "actual": actual, "error": error}
        self._history.write_event("schema", sql=sql, started_at=started_at, ended_at=time.time(), **outcome)

    def _read_value(self, endpoint: Endpoint, sql: str) -> str:
        with Connection(endpoint, TIMEOUT_SECONDS) as connection:
            connection.execute_simple("SET cohash.answer_mode = exact; SET cohash.deadline = '20s'")
            rows = connection.execute_simple(sql).rows
        return rows[0][0] if rows else ""
