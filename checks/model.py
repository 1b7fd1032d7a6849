"""The oracle: SQLite applies the committed batches in version order, and runs each query at its version."""

import json
import multiprocessing
import os
import sqlite3
from dataclasses import dataclass
from functools import partial
from statistics import median_low

from queries import ALL_TEMPLATES, bind_parameters
from schema import TABLES, VIEWS, get_conflict_clause, get_create_statement, get_search_statement

_SQLSTATES = {sqlite3.SQLITE_CONSTRAINT_PRIMARYKEY: "23505", sqlite3.SQLITE_CONSTRAINT_FOREIGNKEY: "23503"}


@dataclass(frozen=True)
class Evaluate:
    """Requests the rows of a query; with `select_rows` false, without its HAVING and LIMIT."""

    version: int
    template: str
    parameters: tuple
    select_rows: bool = True

    def run(self, model):
        sql = ALL_TEMPLATES[self.template].get_sql("", self.select_rows, for_sqlite=True)
        return model.run_query(bind_parameters(sql, self.parameters))


@dataclass(frozen=True)
class TryBatch:
    """Requests the set of key violations, as SQLSTATEs, that a batch would cause on top of `version`."""

    version: int
    batch_id: str

    def run(self, model):
        return model.apply_batch(self.batch_id, "ROLLBACK")


class Model:
    def __init__(self, batches):
        self._batches = batches
        self._database = sqlite3.connect(":memory:", isolation_level=None)
        self._database.execute("PRAGMA foreign_keys = ON")
        self._database.create_function("median_low", 1, lambda json_array: median_low(json.loads(json_array)))
        for name in TABLES:
            self._database.execute(get_create_statement(name, "", for_sqlite=True))
        self._database.execute("CREATE INDEX shipments_by_shipper ON shipments (shipper_code, ship_date)")
        self._database.execute("CREATE INDEX shipments_by_date ON shipments (ship_date, lane_id, shipper_code)")
        self._database.execute("CREATE INDEX invoices_by_account ON invoices (account_id)")
        self._database.execute("CREATE INDEX invoices_by_amount ON invoices (amount, lane_id)")
        for name, query in VIEWS.items():
            self._database.execute(f"CREATE VIEW {name} AS {query.format(prefix='')}")

    def run_query(self, sql):
        return self._database.execute(sql).fetchall()

    def apply_batch(self, batch_id, final_statement):
        """Returns the SQLSTATEs of the batch's key violations."""
        sqlstates = set()
        self._database.execute("BEGIN")
        for operation in sorted(self._batches[batch_id], key=_get_operation_rank):
            try:
                self._apply_operation(operation)
            except sqlite3.IntegrityError as error:
                sqlstates.add(_SQLSTATES[error.sqlite_errorcode])
        self._database.execute(final_statement)
        return sqlstates

    def _apply_operation(self, operation):
        if "sql" in operation:
            for sql in operation["oracle_sql"] or [operation["sql"]]:
                self._database.execute(sql.format(prefix=""))
        elif "predicate" in operation:
            self._database.execute(get_search_statement(operation, ""))
        else:
            name = operation["table"]
            placeholders = ", ".join("?" * len(TABLES[name].columns))
            statement = f"INSERT INTO {name} VALUES ({placeholders}){get_conflict_clause(operation, '')}"
            self._database.executemany(statement, operation["rows"])


def _get_operation_rank(operation: dict) -> tuple[bool, int]:
    """Cohash checks foreign keys at COMMIT and SQLite at once, so parents are written first. SQL keeps its order."""
    table_index = list(TABLES).index(operation["table"]) if "table" in operation else -1
    return operation["action"] != "delete", table_index


def run_requests(batches, versions, requests):
    """Returns the result of each Evaluate and TryBatch, on all cores. `versions` has the committed batches."""
    ordered_requests = sorted(set(requests), key=lambda request: request.version)
    process_count = len(os.sched_getaffinity(0))
    with multiprocessing.Pool(process_count) as pool:
        shares = [ordered_requests[index::process_count] for index in range(process_count)]
        return {
            request: result
            for share in pool.map(partial(_replay_batches, batches, versions), shares)
            for request, result in share
        }


def _replay_batches(batches, versions, requests):
    model, results = Model(batches), []
    pending_ids = sorted(versions, key=versions.get, reverse=True)
    for request in requests:
        while pending_ids and versions[pending_ids[-1]] <= request.version:
            model.apply_batch(pending_ids.pop(), "COMMIT")
        results.append((request, request.run(model)))
    return results
