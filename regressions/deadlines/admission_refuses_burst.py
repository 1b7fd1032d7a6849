"""P3: a coordinator refuses the end of a burst at once, although every partition is healthy.

1,600 connections each send one self-join at the same moment, under the default deadline.
Expected: none is refused before its deadline. `burst_exceeds_sample_capacity` covers the refusals at the deadline.
--control sends the same burst under a deadline of 5 min, and requires every answer.
"""

import collections
import resource
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_result, start_cluster

CLIENT_COUNT = 1600
QUERY = "SELECT count(*) FROM lines a JOIN lines b ON a.product_id = b.line_id WHERE a.amount > {} AND b.amount < 50"


def read_outcome(connection):
    message = connection.pgconn.get_result().error_message
    if not message:
        return "answered"
    return "refused at once" if b"cannot start this one" in message else "failed"


_, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
with start_cluster(2, 8, 1, "--max-heap", 2048) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id integer, amount integer)")
    connection.execute("INSERT INTO lines SELECT i, i % 3011, i * 31 % 997 FROM generate_series(1, 20000) i")
    options = "-c cohash.deadline=5min" if IS_CONTROL else ""
    with ThreadPoolExecutor(4) as executor:
        connections = list(
            executor.map(lambda _: cluster.open_connection(options=options, connect_timeout=120), range(CLIENT_COUNT))
        )
    for query_index, client in enumerate(connections):
        client.pgconn.send_query(QUERY.format(query_index % 900).encode())
    outcomes = collections.Counter(map(read_outcome, connections))
report_result(
    outcomes.keys() == {"answered"} if IS_CONTROL else "refused at once" not in outcomes, f"outcomes: {dict(outcomes)}"
)
