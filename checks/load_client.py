"""Sends batches, retries them as docs/loading.md says, and records every attempt."""

import csv
import io
import time

from client import CONNECTION_FAILURE, Connection, SqlError, describe_error
from schema import ALTERED_TABLES, format_literal, get_conflict_clause, get_search_statement

TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5
UNKNOWN_OUTCOMES = {"08007", CONNECTION_FAILURE}
# The query of a DELETE, an UPDATE or an increment must be exact, and so can fail with 53000.
RETRYABLE_FAILURES = {"40001", "57P03", "53000"}
DISK_FAILURES = {"53100", "58030"}


class LoadClient:
    def __init__(self, endpoints, prefix, history, stop_event):
        self._endpoints, self._prefix, self._history, self._stop_event = endpoints, prefix, history, stop_event

    def load_batch(self, batch_id, operations, random, retry_failures=True):
        """Sends the batch until its outcome is known. Returns whether it committed, or None if stopped before."""
        may_have_committed = False
        while not self._stop_event.is_set():
            sqlstate = self.send_attempt(batch_id, operations, "commit", random)
            if sqlstate is None:
                return True
            may_have_committed |= sqlstate in UNKNOWN_OUTCOMES
            is_retryable = sqlstate in UNKNOWN_OUTCOMES | RETRYABLE_FAILURES | DISK_FAILURES
            if not is_retryable or not (retry_failures or may_have_committed):
                return False
            time.sleep(RETRY_DELAY_SECONDS)
        return None

    def send_attempt(self, batch_id, operations, intent, random):
        """Returns the SQLSTATE, or None. `intent` says how the transaction ends.

        commit, altered_commit (with other rows than the batch id has), rollback, disconnect (without COMMIT), or
        unconfirmed_commit (disconnects without reading the response to COMMIT).
        """
        coordinator_index = random.randrange(len(self._endpoints))
        event = {"started_at": time.time(), "commit_sent_at": None, "notices": [], "error": None}
        try:
            with Connection(self._endpoints[coordinator_index], TIMEOUT_SECONDS) as connection:
                connection.execute_simple(f"BEGIN; SET LOCAL cohash.batch_id = '{batch_id}'")
                for operation in operations:
                    connection.execute_simple(*self._encode_operation(operation, random))
                if intent.endswith("commit"):
                    event["commit_sent_at"] = time.time()
                if intent == "unconfirmed_commit":
                    connection.send_query("COMMIT")
                elif intent != "disconnect":
                    event["notices"] = connection.execute_simple(
                        "ROLLBACK" if intent == "rollback" else "COMMIT"
                    ).notices
        except (OSError, SqlError) as error:
            event["error"] = describe_error(error)
        coordinator = f"coordinator-{coordinator_index}"
        self._history.write_event(
            "load", batch_id=batch_id, intent=intent, coordinator=coordinator, ended_at=time.time(), **event
        )
        return event["error"] and event["error"]["sqlstate"]

    def _encode_operation(self, operation, random):
        """Returns a statement and its COPY data. Each attempt sends the rows in another order."""
        if "sql" in operation:
            return operation["sql"].format(prefix=self._prefix), ""
        if "predicate" in operation:
            return get_search_statement(operation, self._prefix), ""
        table, action = self._prefix + operation["table"], operation["action"]
        rows = random.sample(operation["rows"], len(operation["rows"]))
        if action != "insert" and operation["table"] in ALTERED_TABLES:
            rows = operation["rows"]  # It keeps the added columns, so it reads the table and is compared by its text.
        if len(rows) < 5:
            values = ", ".join(f"({', '.join(map(format_literal, row))})" for row in rows)
            return f"INSERT INTO {table} VALUES {values}{get_conflict_clause(operation, self._prefix)}", ""
        copy_data = io.StringIO()
        csv.writer(copy_data, lineterminator="\n").writerows(rows)
        conflict_action = "update" if action == "upsert" else "error"
        return f"COPY {table} FROM STDIN (FORMAT csv, ON_CONFLICT {conflict_action})", copy_data.getvalue()
