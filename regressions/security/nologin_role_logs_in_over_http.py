"""SEC-11 and SEC-4 (docs/security.md, "Memberships" and "When a change takes effect"; docs/api.md): NOLOGIN works as in
PostgreSQL, and a demoted role loses access at its next statement.

Trigger: an admin runs ALTER ROLE ... NOLOGIN. The role's password still gets a new token from /api/v1/login, and still
reads /metrics. /api/v1/sql and /api/v1/queries refuse it with 401.
--control drops the role instead.
"""

import base64
import http.client
from urllib.parse import urlsplit

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

HEADERS = {"Authorization": "Basic " + base64.b64encode(b"maria:secret").decode(), "Content-Type": "application/json"}


def get_statuses(address):
    statuses = {}
    for method, path, body in (("POST", "/api/v1/login", "{}"), ("GET", "/metrics", None)):
        connection = http.client.HTTPConnection(address, timeout=30)
        connection.request(method, path, body, HEADERS)
        statuses[path] = connection.getresponse().status
        connection.close()
    return statuses


with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    coordinator = cluster.list_processes("coordinator")[0]
    http_address = urlsplit(next(value for value in coordinator.values() if str(value).startswith("http://"))).netloc
    admin.execute("CREATE ROLE maria PASSWORD 'secret'")
    if set(get_statuses(http_address).values()) != {200}:
        report_inconclusive("the role could not log in before the change")
    admin.execute("DROP ROLE maria" if IS_CONTROL else "ALTER ROLE maria NOLOGIN")
    observed = get_statuses(http_address)

report_result(200 not in observed.values(), f"expected: status 401 for both paths; observed: {observed}")
