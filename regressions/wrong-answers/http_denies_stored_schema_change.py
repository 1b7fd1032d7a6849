"""The HTTP API reports a schema change that took effect as a failure that stored nothing.

Promise (docs/api.md, docs/operations.md): while more than half of the nodes are down, a schema change takes effect and
ends with 08007. The response counts it in `writes` as `unknown`. 40001 means that nothing was stored.

Trigger: three of four nodes are paused while DROP TABLE, CREATE TABLE and ADD COLUMN are sent over HTTP.
--control leaves out the pause.
"""

import base64
import concurrent.futures
import contextlib
import http.client
import json
import urllib.parse

import psycopg
from harness import IS_CONTROL, Cluster, pause_processes, report_inconclusive, report_result, start_cluster

COLUMN_QUERY = "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'"
# Each statement has a column, and whether that column exists once the statement has taken effect.
EFFECTS_BY_STATEMENT = {
    "DROP TABLE prices": (("prices", "id"), False),
    "CREATE TABLE discounts (id integer)": (("discounts", "id"), True),
    "ALTER TABLE stores ADD COLUMN city text": (("stores", "city"), True),
}


def post_sql(cluster: Cluster, body: dict) -> tuple[int, dict]:
    """Returns the HTTP status and the JSON body of the response."""
    sql_url = urllib.parse.urlsplit(cluster.get_url())
    http_url = urllib.parse.urlsplit(cluster.list_processes("coordinator")[0]["http_url"])
    credentials = f"{sql_url.username}:{urllib.parse.unquote(sql_url.password)}".encode()
    headers = {"Content-Type": "application/json", "Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
    with contextlib.closing(http.client.HTTPConnection(http_url.netloc, timeout=150)) as connection:
        connection.request("POST", "/api/v1/sql", json.dumps(body).encode(), headers)
        response = connection.getresponse()
        return response.status, json.load(response)


try:
    with start_cluster(4, 8, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute("CREATE TABLE prices (id integer); CREATE TABLE stores (id integer)")
        paused_nodes = [] if IS_CONTROL else cluster.list_processes("node")[:3]
        with pause_processes(paused_nodes), concurrent.futures.ThreadPoolExecutor() as executor:
            responses = list(executor.map(lambda sql: post_sql(cluster, {"sql": sql}), EFFECTS_BY_STATEMENT))
        columns = set(connection.execute(COLUMN_QUERY).fetchall())
except (psycopg.Error, OSError) as error:
    report_inconclusive(f"the set-up failed: {error}")

wrong_reports = []
for (sql, (column, expected_presence)), (status, body) in zip(EFFECTS_BY_STATEMENT.items(), responses):
    has_taken_effect = (column in columns) == expected_presence
    error, writes = body.get("error") or {}, body.get("writes") or {}
    is_reported = writes.get("committed", 0) + writes.get("unknown", 0) > 0 and error.get("sqlstate") in (None, "08007")
    print(f"{sql}: took effect: {has_taken_effect}; status {status}; {json.dumps(body)[:400]}")
    if has_taken_effect and not is_reported:
        wrong_reports.append((sql, error.get("sqlstate"), body.get("writes")))
report_result(
    not wrong_reports,
    "expected: each stored change reports success or 08007, and is counted in writes; "
    f"observed: {len(wrong_reports)} stored changes with another (statement, SQLSTATE, writes): {wrong_reports}",
)
