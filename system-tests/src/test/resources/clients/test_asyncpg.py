import asyncio
import decimal
import io
import unittest

import asyncpg

from support import REVENUE_QUERY, SAMPLE_STATEMENT, TYPED_COLUMNS, TYPED_ROWS, URL

SETTINGS = {"cohash.deadline": "2min"}


class AsyncpgTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.connection = await asyncpg.connect(URL, server_settings=SETTINGS)
        self.addAsyncCleanup(self.connection.close)

    async def test_copies_every_type_in_binary(self):
        connection = self.connection
        await connection.execute("SET cohash.answer_mode = exact")
        await connection.execute(f"DROP TABLE IF EXISTS typed; CREATE TABLE typed {TYPED_COLUMNS}")
        await connection.copy_records_to_table("typed", records=TYPED_ROWS)
        exported = io.BytesIO()
        await connection.copy_from_table("typed", output=exported, format="binary")
        exported.seek(0)
        await connection.execute(f"CREATE TEMP TABLE copied {TYPED_COLUMNS}")
        await connection.copy_to_table("copied", source=exported, format="binary")
        rows = await connection.fetch("SELECT * FROM copied ORDER BY id")
        self.assertEqual([tuple(row) for row in rows], TYPED_ROWS)

        with self.assertRaisesRegex(asyncpg.NumericValueOutOfRangeError, 'line 2, column "price"'):
            await connection.copy_records_to_table(
                "typed", columns=["price", "id"], records=[(1, 3), (decimal.Decimal("1e6"), 4)]
            )
        self.assertEqual(await connection.fetchval("SELECT count(*) FROM typed"), 2)

    async def test_copies_records_in_a_transaction_and_keeps_later_labels(self):
        connection = self.connection
        await connection.execute("CREATE TABLE offers (product_id integer, price numeric(10,2))")
        async with connection.transaction():
            await connection.execute("SET LOCAL cohash.answer_mode = exact")
            await connection.copy_records_to_table("offers", columns=["product_id", "price"], records=[(1, 10)])
        row = await connection.fetchrow("SELECT * FROM offers")
        self.assertEqual((row["product_id"], row["price"], row["_answer"]), (1, 10, "exact"))

    async def test_sends_and_receives_arrays_in_a_transaction(self):
        async with self.connection.transaction():
            amounts = await self.connection.fetchval(
                "SELECT array_agg(amount ORDER BY id) FROM sales WHERE id = ANY ($1)", [2, 4]
            )
        self.assertEqual(amounts, [1, 2])

    async def test_resets_a_pooled_connection(self):
        async with asyncpg.create_pool(URL, min_size=1, max_size=1, server_settings=SETTINGS) as pool:
            async with pool.acquire() as connection:
                query = "SELECT set_config('cohash.sample_percent', $1, false)"
                self.assertEqual(await connection.fetchval(query, "50"), "50")
                self.assertEqual((await connection.fetchrow(REVENUE_QUERY))["_answer"], "approximate")
            self.assertEqual((await pool.fetchrow(REVENUE_QUERY))["_answer"], "exact")

    async def test_keeps_the_label_in_a_cursor(self):
        await self.connection.execute(SAMPLE_STATEMENT)
        async with self.connection.transaction():
            cursor = await self.connection.cursor(REVENUE_QUERY)
            self.assertEqual(await cursor.forward(1), 1)
            row = await cursor.fetchrow()
        self.assertEqual((row["region"], row["_answer"]), ("south", "approximate"))

    async def test_stops_an_endless_recursion(self):
        query = "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) TABLE r"
        with self.assertRaises(asyncio.TimeoutError):
            await self.connection.fetch(query, timeout=0.5)
        await self.connection.execute("SET cohash.deadline = '200ms'")
        with self.assertRaises(asyncpg.InsufficientResourcesError):
            await self.connection.fetch(query)
