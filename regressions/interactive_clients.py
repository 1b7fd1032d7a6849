"""Drives the SQL shell through a terminal, and the web console through Chromium."""
import contextlib
import json
import os
import pty
import select
import socket
import subprocess
import time
import urllib.parse
import urllib.request

from harness import COHASH, IS_CONTROL, report_inconclusive

PRELUDE = """
const done = arguments[arguments.length - 1];
const getElement = (id) => document.getElementById(id);
const waitUntil = async (test) => { while (!test()) await new Promise((resolve) => setTimeout(resolve, 50)); };
[getElement("user").value, getElement("password").value] = arguments;
getElement("login").requestSubmit();
await waitUntil(() => !getElement("application").hidden);
"""


def run_shell(cluster, lines):
    """Types each of `lines` into the interactive shell after its prompt, and returns the output for each."""
    controller, terminal = pty.openpty()
    process = subprocess.Popen(
        [COHASH, "sql", "--url", cluster.get_url(), "--history-file", str(cluster.directory.parent / "history")],
        stdin=terminal, stdout=terminal, stderr=terminal, env={**os.environ, "TERM": "dumb"}, start_new_session=True)
    os.close(terminal)

    def read_until_prompt():
        text = ""
        with contextlib.suppress(OSError):  # EIO once the shell has ended.
            while not text.endswith(("cohash> ", ".. ")) and select.select([controller], [], [], 40)[0]:
                text += os.read(controller, 4096).decode(errors="replace")
        return text

    try:
        if "cohash> " not in read_until_prompt():
            report_inconclusive("the shell showed no prompt")
        outputs = []
        for line in lines:
            os.write(controller, line.encode() + b"\n")
            outputs.append(read_until_prompt())
        return outputs
    finally:
        process.kill()
        process.wait()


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
