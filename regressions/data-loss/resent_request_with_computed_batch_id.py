"""docs/api.md, "Resends": a write with a unique `request_id` runs once.

Trigger: a request computes its batch id from now(), and swaps two tables. The nodes are paused, so the swap commits but is
not confirmed within 60 s. The client then sends the same body again. With the bug, the copy runs because the first
request had a batch id. It computes another id, and swaps the tables back.
--control uses a constant batch id.
"""

import base64
import http.client
import json
import time
import urllib.parse

from harness import IS_CONTROL, Cluster, pause_processes, report_inconclusive, report_result, start_cluster

BATCH_ID = "'prices'" if IS_CONTROL else "'prices ' || now()::text"
BODY = {
    "request_id": "publish-prices-1",
    "sql": f"BEGIN; SELECT set_config('cohash.batch_id', {BATCH_ID}, true); ALTER TABLE prices RENAME TO swapped; "
    "ALTER TABLE staging RENAME TO prices; ALTER TABLE swapped RENAME TO staging; COMMIT",
}


def send_request(cluster: Cluster) -> http.client.HTTPConnection:
    sql_url = urllib.parse.urlsplit(cluster.get_url())
    credentials = base64.b64encode(f"{sql_url.username}:{sql_url.password}".encode()).decode()
    client = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.list_processes("coordinator")[0]["http_url"]).netloc)
    headers = {"Content-Type": "application/json", "Authorization": f"Basic {credentials}"}
    client.request("POST", "/api/v1/sql", json.dumps(BODY), headers)
    return client


with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    for table, edition in (("prices", "old"), ("staging", "new")):
        connection.execute(f"CREATE TABLE {table} (edition text); INSERT INTO {table} VALUES ('{edition}')")
    with pause_processes(cluster.list_processes("node")):
        first_response = json.load(send_request(cluster).getresponse())
    if (first_response["error"] or {}).get("sqlstate") != "08007":
        report_inconclusive(f"the first response was {first_response}")
    time.sleep(1)
    cluster.run_command("wait")
    second_status = send_request(cluster).getresponse().status
    edition = connection.execute("SELECT edition FROM prices").fetchone()[0]
report_result(edition == "new", f"expected the new prices; observed the {edition} ones, after status {second_status}")
