"""Copies a join of tables that are being written, with CREATE TABLE AS, and records a digest of the copy."""

import contextlib
import time
from random import Random

from client import Connection, Endpoint, SqlError, describe_error
from history import HistoryWriter
from load_client import TIMEOUT_SECONDS
from queries import SNAPSHOT_DIGEST, SNAPSHOT_SOURCE


def record_snapshot(endpoints: list[Endpoint], prefix: str, history: HistoryWriter, random: Random, index: int) -> None:
    """Records nothing if the table was created but cannot be read. A table that cannot be dropped stays."""
    coordinator_index, table = random.randrange(len(endpoints)), f"{prefix}snapshot_{index}"
    event = {"coordinator": f"coordinator-{coordinator_index}", "started_at": time.time()}
    column = random.choice(["shipper_code", "weight_grams"])
    try:
        with Connection(endpoints[coordinator_index], TIMEOUT_SECONDS) as connection:
            source = SNAPSHOT_SOURCE.format(prefix=prefix)
            connection.execute_simple(f"CREATE TABLE {table} AS {source} DISTRIBUTED BY ({column})")
    except (OSError, SqlError) as error:
        history.write_event("snapshot", ended_at=time.time(), error=describe_error(error), **event)
        return
    event["ended_at"] = time.time()
    with contextlib.suppress(OSError, SqlError), Connection(random.choice(endpoints), TIMEOUT_SECONDS) as connection:
        connection.execute_simple("SET cohash.answer_mode = exact; SET cohash.deadline = '20s'")
        digest = connection.execute_simple(f"{SNAPSHOT_DIGEST} {table}").rows[0]
        history.write_event("snapshot", error=None, digest=digest, **event)
        connection.execute_simple(f"DROP TABLE {table}")
