"""INSERT refuses a parameter that two rows of VALUES assign to columns of different types.

Promise (SQL-1, API-1): types and implicit casts are PostgreSQL's. It converts each row before it binds the next,
so the first row decides the type, and later rows get an assignment cast.

Trigger: asyncpg, which declares no parameter types, inserts two rows with $1 in a `numeric` column of the first
and a `double precision` column of the second. The control gives each row its own parameter.

Expected, as in PostgreSQL 15: both rows. With the bug, 42P08. Needs asyncpg.
"""

import asyncio
from decimal import Decimal

import asyncpg
from harness import IS_CONTROL, report_result, start_cluster

PARAMETERS = [Decimal("2.5")] * (2 if IS_CONTROL else 1)


async def insert_rows(url):
    connection = await asyncpg.connect(url, server_settings={"cohash.answer_mode": "exact", "cohash.deadline": "30s"})
    await connection.execute(
        "CREATE TABLE entries (id integer PRIMARY KEY, amount numeric(8,2), estimate double precision)"
    )
    try:
        await connection.execute(
            f"INSERT INTO entries VALUES (1, $1, NULL), (2, NULL, ${len(PARAMETERS)})", *PARAMETERS
        )
    except asyncpg.PostgresError as error:
        return f"{error.sqlstate}: {error.message}"
    return [tuple(row) for row in await connection.fetch("SELECT amount, estimate FROM entries ORDER BY id")]


with start_cluster(2, 4) as cluster:
    outcome = asyncio.run(insert_rows(cluster.get_url()))
report_result(outcome == [(Decimal("2.50"), None), (None, 2.5)], f"expected two rows, got {outcome}")
