"""A cursor of asyncpg lacks the rows that another session deleted between its opening and its first fetch.

Promise (API-1, SQL-8): cursors work as in PostgreSQL, where a portal reads the snapshot of its Bind message.

Trigger: one session opens a cursor, another deletes 30 of 100 rows, and the first fetches. The control opens
the cursor with DECLARE.

Expected, as in PostgreSQL 15: 100 rows. Needs asyncpg.
"""

import asyncio

import asyncpg
from harness import IS_CONTROL, report_result, start_cluster

QUERY = "SELECT id FROM orders"
SETTINGS = {"cohash.answer_mode": "exact", "cohash.deadline": "30s"}


async def count_fetched_rows(url):
    reader = await asyncpg.connect(url, server_settings=SETTINGS)
    writer = await asyncpg.connect(url, server_settings=SETTINGS)
    await writer.execute("CREATE TABLE orders (id integer PRIMARY KEY)")
    await writer.execute("INSERT INTO orders SELECT generate_series(1, 100)")
    async with reader.transaction():
        if IS_CONTROL:
            await reader.execute(f"DECLARE all_orders CURSOR FOR {QUERY}")
        else:
            cursor = await reader.cursor(QUERY)
        await writer.execute("DELETE FROM orders WHERE id <= 30")
        return len(await (reader.fetch("FETCH 200 FROM all_orders") if IS_CONTROL else cursor.fetch(200)))


with start_cluster(2, 4) as cluster:
    row_count = asyncio.run(count_fetched_rows(cluster.get_url()))
report_result(row_count == 100, f"expected 100 rows, got {row_count}")
