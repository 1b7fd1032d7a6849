"""PGSSLMODE overrides the URL's ssl=true, so a command logs in without TLS.

Promise (docs/cli.md): the environment variables are only the defaults of the URL's TLS settings. psql refuses this connection.

Trigger: PGSSLMODE=prefer, and a URL with ssl=true of a server without TLS. `--control` leaves out the variable.

Expected: the command fails.
"""
import os
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    environment = os.environ | ({} if IS_CONTROL else {"PGSSLMODE": "prefer"})
    command = [COHASH, "sql", "--url", cluster.get_url() + "?ssl=true", "-c", "SELECT 1"]
    exit_code = subprocess.run(command, env=environment, timeout=120).returncode
report_result(exit_code != 0, f"expected a refused connection; observed exit code {exit_code}")
