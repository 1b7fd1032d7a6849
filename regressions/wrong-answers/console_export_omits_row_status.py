"""In the `explicit` answer mode, the console's export has every label column but `_status`.

Promise (P5, API-9): Export CSV has the label columns, and possibly missing groups are flagged.

Trigger: a sampled HAVING query with `cohash_answer()` in `explicit` mode. The page marks rows as
uncertain or possibly missing, and the file does not. The control uses `best_effort`. Needs Chromium
and its driver.

Expected: the file has the status of each such row.
"""

import json
import shutil
import socket
import subprocess
import time
import urllib.parse
import urllib.request

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

PRELUDE = """
const done = arguments[arguments.length - 1];
const getElement = (id) => document.getElementById(id);
const waitUntil = async (test) => { while (!test()) await new Promise((resolve) => setTimeout(resolve, 50)); };
[getElement("user").value, getElement("password").value] = arguments;
getElement("login").requestSubmit();
await waitUntil(() => !getElement("application").hidden);
"""


def run_in_console(cluster, script):
    """Logs in with Chromium, and returns the value that `script` passes to `done`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]

    def send_command(path, body, method="POST"):
        request = urllib.request.Request(
            f"http://127.0.0.1:{port}/session{path}", json.dumps(body).encode(), method=method
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)["value"]

    with subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.PIPE, text=True) as driver:
        try:
            next(line for line in driver.stdout if "started successfully" in line)
            time.sleep(0.2)
            options = {"goog:chromeOptions": {"args": ["--headless", "--no-sandbox"]}}
            session = "/" + send_command("", {"capabilities": {"alwaysMatch": options}})["sessionId"]
            try:
                send_command(session + "/url", {"url": cluster.list_processes("coordinator")[0]["http_url"]})
                url = urllib.parse.urlsplit(cluster.get_url())
                return send_command(
                    session + "/execute/async",
                    {"script": PRELUDE + script, "args": [url.username, url.password, IS_CONTROL]},
                )
            finally:
                send_command(session, {}, "DELETE")
        finally:
            driver.terminate()


if not shutil.which("chromedriver"):
    report_inconclusive("chromedriver is not installed")
with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales AS SELECT id, id % 8 AS region FROM generate_series(1, 4000) id")
    marked_row_count, text = run_in_console(
        cluster,
        """
getElement("sql").value = `SET cohash.answer_mode = ${arguments[2] ? "best_effort" : "explicit"};
  SET cohash.deadline = '20s'; SET cohash.sample_percent = 25;
  SELECT region, count(*), cohash_answer() FROM sales GROUP BY 1 HAVING count(*) >= 500`;
getElement("run").click();
await waitUntil(() => document.querySelector(".export"));
const markedRowCount = document.querySelectorAll("tr.uncertain, tr.possibly_missing").length;
URL.createObjectURL = (blob) => blob.text().then((text) => done([markedRowCount, text])) && "#query";
document.querySelector(".export").click();
""",
    )
if marked_row_count == 0:
    report_inconclusive("the page has no uncertain or possibly missing row")
exported_count = text.count('"uncertain"') + text.count('"possibly_missing"')
report_result(
    exported_count == marked_row_count,
    f"{marked_row_count} rows are marked on the page, and {exported_count} in the file; its header is {text.splitlines()[0]}",
)
