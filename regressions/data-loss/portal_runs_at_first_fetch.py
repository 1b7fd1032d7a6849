"""A cursor of asyncpg lacks the rows that were deleted between its opening and its first fetch.

Promise (API-1, SQL-1, SQL-8): the extended protocol and cursors work as in PostgreSQL, where a portal
reads the snapshot of its Bind message. docs/clients.md lists asyncpg's cursors as tested.

Trigger: a job moves old orders to an archive in one transaction. It opens a cursor over them, deletes
them, and inserts what the cursor returns. The control opens the cursor with DECLARE.

Expected, as in PostgreSQL 15: 30 archived rows and 70 remaining ones, or an error. Needs asyncpg.
"""

import asyncio

import asyncpg
from harness import IS_CONTROL, report_result, start_cluster

QUERY = "SELECT id FROM orders WHERE id <= 30"


async def archive_orders(url):
    connection = await asyncpg.connect(url, server_settings={"cohash.answer_mode": "exact", "cohash.deadline": "30s"})
    await connection.execute("CREATE TABLE orders (id integer PRIMARY KEY); CREATE TABLE archive (id integer)")
    await connection.execute("INSERT INTO orders SELECT generate_series(1, 100)")
    try:
        async with connection.transaction():
            if IS_CONTROL:
                await connection.execute(f"DECLARE old_orders CURSOR FOR {QUERY}")
            else:
                cursor = await connection.cursor(QUERY)
            await connection.execute("DELETE FROM orders WHERE id <= 30")
            rows = await (connection.fetch("FETCH 100 FROM old_orders") if IS_CONTROL else cursor.fetch(100))
            await connection.executemany("INSERT INTO archive VALUES ($1)", [tuple(row) for row in rows])
    except asyncpg.FeatureNotSupportedError as error:
        return True, f"the transaction was refused: {error}"
    archived_count = await connection.fetchval("SELECT count(*) FROM archive")
    remaining_count = await connection.fetchval("SELECT count(*) FROM orders")
    return (
        (archived_count, remaining_count) == (30, 70),
        f"{archived_count} rows archived and {remaining_count} remaining; expected 30 and 70",
    )


with start_cluster(2, 4) as cluster:
    result = asyncio.run(archive_orders(cluster.get_url()))
report_result(*result)
