"""A resent HTTP request with the same `request_id` commits a second time.

Promise (docs/api.md, "Resends"): a write with a unique `request_id` runs once. If the first request may have committed,
a copy does not run, and gets the first response with "repeated": true.

Trigger: three of four nodes are paused while a request swaps `prices` with `staging` by three renames. The request takes
effect and ends with an error after 60 s. The nodes resume, and the client sends the same body again, as it does after
a lost response or status 503. The second swap puts the old rows back, so the usual DROP TABLE staging deletes the new ones.
--control leaves out the pause.
"""

import base64
import contextlib
import http.client
import json
import urllib.parse

import psycopg
from harness import IS_CONTROL, Cluster, pause_processes, report_inconclusive, report_result, start_cluster

SWAP_REQUEST = {
    "request_id": "publish-prices-1",
    "sql": "ALTER TABLE prices RENAME TO swapped; ALTER TABLE staging RENAME TO prices; "
    "ALTER TABLE swapped RENAME TO staging",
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
        connection.execute("SET cohash.deadline = '60s'; SET cohash.answer_mode = exact")
        for table, edition in (("prices", "old"), ("staging", "new")):
            connection.execute(f"CREATE TABLE {table} (edition text) DISTRIBUTED REPLICATED")
            connection.execute(f"INSERT INTO {table} VALUES ('{edition}')")
        with pause_processes([] if IS_CONTROL else cluster.list_processes("node")[:3]):
            first_status, first_body = post_sql(cluster, SWAP_REQUEST)
        cluster.run_command("wait")
        first_edition = connection.execute("SELECT edition FROM prices").fetchone()[0]
        second_status, second_body = post_sql(cluster, SWAP_REQUEST)
        final_edition = connection.execute("SELECT edition FROM prices").fetchone()[0]
except (psycopg.Error, OSError) as error:
    report_inconclusive(f"the set-up failed: {error}")

print(f"first response: status {first_status}, error {first_body.get('error')}, writes {first_body.get('writes')}")
print(
    f"second response: status {second_status}, repeated {second_body.get('repeated')}, writes {second_body.get('writes')}"
)
report_result(
    final_edition == "new",
    f"expected: prices has the new rows after the resend; observed: the {first_edition} rows after the first request, "
    f"and the {final_edition} rows after the resend",
)
