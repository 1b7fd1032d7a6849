"""With only white space selected, the console runs the whole editor, writes included.

Promise (API-10; docs/console.md): Ctrl+Enter runs the selection.

Trigger: the editor has a SELECT, an empty line and a TRUNCATE. The empty line is selected, as by a
triple click one line too low. The control selects the SELECT. Needs Chromium and its driver.

Expected: the TRUNCATE, which is not selected, does not run.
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
    run_in_console(
        cluster,
        """
getElement("sql").value = "SELECT 1;\\n\\nTRUNCATE sales;";
getElement("sql").setSelectionRange(...(arguments[2] ? [0, 9] : [10, 11]));
getElement("sql").dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", ctrlKey: true }));
await waitUntil(() => !getElement("run").disabled);
done(null);
""",
    )
    row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
report_result(row_count == 4000, f"{row_count} of 4000 rows remain")
