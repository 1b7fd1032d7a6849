"""Under a batch id, the HTTP API reports a COMMIT or a SELECT as a write.

Promise (docs/api.md): `write_status` is null if the statement wrote nothing but temporary tables, and `writes` counts
the statements with each status.

Trigger: a request sets `cohash.batch_id`, and its one INSERT is not the last statement of its transaction.
--control leaves out the batch id.
"""

import base64
import contextlib
import http.client
import json
import urllib.parse

import psycopg
from harness import IS_CONTROL, Cluster, report_inconclusive, report_result, start_cluster

SETTING_NAME = "application_name" if IS_CONTROL else "cohash.batch_id"
EXPECTED_STATUSES_BY_SCRIPT = {
    f"BEGIN; SET LOCAL {SETTING_NAME} = 'first'; INSERT INTO sales VALUES (1); COMMIT": [None, None, "committed", None],
    f"SET LOCAL {SETTING_NAME} = 'second'; INSERT INTO sales VALUES (2); SELECT 1": [None, "committed", None],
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
    with start_cluster(2, 4, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer)")
        responses = [
            post_sql(cluster, {"sql": sql, "settings": {"cohash.deadline": "30s"}})
            for sql in EXPECTED_STATUSES_BY_SCRIPT
        ]
except (psycopg.Error, OSError) as error:
    report_inconclusive(f"the set-up failed: {error}")

if any(status != 200 for status, _ in responses):
    report_inconclusive(f"a request failed: {responses}")
expected = [(statuses, 1) for statuses in EXPECTED_STATUSES_BY_SCRIPT.values()]
observed = [
    ([result["write_status"] for result in body["results"]], body["writes"]["committed"]) for _, body in responses
]
report_result(observed == expected, f"expected (write_status, writes.committed): {expected}; observed: {observed}")
