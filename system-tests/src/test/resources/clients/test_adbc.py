import datetime
import unittest

import adbc_driver_postgresql.dbapi as adbc
import polars

from support import REVENUE_QUERY, SAMPLE_STATEMENT, URL


class AdbcTest(unittest.TestCase):
    def setUp(self):
        self.connection = adbc.connect(URL)
        self.addCleanup(self.connection.close)

    def test_describes_a_table(self):
        schema = self.connection.adbc_get_table_schema("sales")
        self.assertEqual(schema.names, ["id", "region", "amount"])
        objects = self.connection.adbc_get_objects(db_schema_filter="public", table_name_filter="sales")
        [table] = objects.read_all().to_pylist()[0]["catalog_db_schemas"][0]["db_schema_tables"]
        self.assertEqual(table["table_constraints"][0]["constraint_column_names"], ["id"])

    def test_keeps_the_label_in_arrow(self):
        with self.connection.cursor() as cursor:
            cursor.execute(SAMPLE_STATEMENT)
            cursor.execute(REVENUE_QUERY)
            self.assertEqual(cursor.fetch_arrow_table()["_answer"].to_pylist(), ["approximate"] * 2)

    def test_writes_and_reads_a_polars_frame(self):
        frame = polars.DataFrame(
            {
                "id": [1, 2],
                "price": [1.5, None],
                "name": ["é", ""],
                "active": [True, None],
                "sold_on": [datetime.date(2024, 2, 29), None],
                "sold_at": [datetime.datetime(2024, 2, 29, 1, 2, 3, 4), None],
            }
        )
        frame[:1].write_database("arrow_frame", URL, engine="adbc", if_table_exists="replace")
        frame[1:].write_database("arrow_frame", URL, engine="adbc", if_table_exists="append")
        stored = polars.read_database_uri("SELECT * FROM arrow_frame ORDER BY id", URL, engine="adbc")
        self.assertEqual(stored.select(frame.columns).rows(), frame.rows())
        self.assertEqual(stored["_answer"].to_list(), ["exact"] * 2)
        self.assertTrue(polars.read_database("SELECT * FROM sales LIMIT 0", self.connection).is_empty())
