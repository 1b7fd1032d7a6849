"""Sends queries through either protocol, and records each response."""

import contextlib
import queue
import time

from client import Connection, SqlError, describe_error, execute_http, open_http_connection
from history import get_deadline_seconds, parse_label
from queries import ALL_TEMPLATES, bind_parameters

CONNECT_TIMEOUT_SECONDS = 10
# How long after the deadline the client stops waiting.
RESPONSE_TIMEOUT_SECONDS = 10


class QueryClient:
    def __init__(self, endpoints, prefix, write_event):
        self._endpoints, self._prefix, self._write_event = endpoints, prefix, write_event
        self._idle_connections = [queue.SimpleQueue() for _ in endpoints]
        self.latest_version = None

    def run_query(self, coordinator_index, protocol, template, parameters, settings):
        """Returns whether it was answered. `protocol` is simple, extended or http."""
        event = {"template": template, "parameters": parameters, "settings": settings, "protocol": protocol}
        event |= {"coordinator": f"coordinator-{coordinator_index}", "error": None}
        event["connected_at"] = event["sent_at"] = time.time()
        sql = ALL_TEMPLATES[template].get_sql(self._prefix)
        try:
            send_query = self._send_http_query if protocol == "http" else self._send_sql_query
            response = send_query(coordinator_index, sql, event)
            event |= vars(response)
            if label := parse_label(response.notices):
                self.latest_version = max(label.version, self.latest_version or 0)
        except (OSError, SqlError) as error:
            event["error"] = describe_error(error)
        self._write_event(ended_at=time.time(), **event)
        return event["error"] is None

    def _send_http_query(self, coordinator_index, sql, event):
        endpoint = self._endpoints[coordinator_index]
        timeout_seconds = get_deadline_seconds(event) + RESPONSE_TIMEOUT_SECONDS
        with contextlib.closing(open_http_connection(endpoint, timeout_seconds)) as connection:
            event["sent_at"] = time.time()
            return execute_http(connection, endpoint, sql, event["parameters"], event["settings"])

    def _send_sql_query(self, coordinator_index, sql, event):
        idle_connections = self._idle_connections[coordinator_index]
        try:
            connection, event["connected_at"] = idle_connections.get_nowait()
        except queue.Empty:
            connection = Connection(self._endpoints[coordinator_index], CONNECT_TIMEOUT_SECONDS)
        try:
            connection.set_timeout(get_deadline_seconds(event) + RESPONSE_TIMEOUT_SECONDS)
            assignments = "".join(f"; SET {name} = '{value}'" for name, value in event["settings"].items())
            connection.execute_simple("RESET ALL" + assignments)
            event["sent_at"] = time.time()
            if event["protocol"] == "extended":
                response = connection.execute_extended(sql, event["parameters"])
            else:
                response = connection.execute_simple(bind_parameters(sql, event["parameters"]))
        except (OSError, SqlError):
            connection.close()
            raise
        idle_connections.put((connection, event["connected_at"]))
        return response
