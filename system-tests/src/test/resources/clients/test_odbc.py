import unittest

import pyodbc

from support import REVENUE_QUERY, SAMPLE_STATEMENT, URL_PARTS


@unittest.skipUnless("PostgreSQL Unicode" in pyodbc.drivers(), "psqlODBC is not installed")
class OdbcTest(unittest.TestCase):
    def open_cursor(self, **options):
        connection = pyodbc.connect(
            driver="PostgreSQL Unicode",
            server=URL_PARTS.hostname,
            port=URL_PARTS.port,
            database=URL_PARTS.path[1:],
            uid=URL_PARTS.username,
            pwd=URL_PARTS.password,
            **options,
        )
        self.addCleanup(connection.close)
        return connection.cursor()

    def test_describes_a_table(self):
        cursor = self.open_cursor(autocommit=True)
        cursor.execute("CREATE TABLE IF NOT EXISTS refunds (id integer PRIMARY KEY, sale_id bigint REFERENCES sales)")
        self.assertIn("sales", [row.table_name for row in cursor.tables()])
        self.assertEqual([row.type_name for row in cursor.columns("sales")], ["int8", "text", "numeric"])
        self.assertEqual([row.column_name for row in cursor.primaryKeys("sales")], ["id"])
        self.assertEqual([row.fkcolumn_name for row in cursor.foreignKeys("sales")], ["sale_id"])
        self.assertEqual([row.column_name for row in cursor.statistics("sales")], ["id"])

    def test_inserts_rows_in_a_transaction(self):
        cursor = self.open_cursor()
        cursor.execute("DROP TABLE IF EXISTS notes")
        cursor.execute("CREATE TABLE notes (id integer PRIMARY KEY, note text)")
        cursor.executemany("INSERT INTO notes VALUES (?, ?)", [(1, "é"), (2, None), (3, "")])
        cursor.commit()
        rows = cursor.execute("SELECT note FROM notes WHERE id > ? ORDER BY id", 0)
        self.assertEqual([row.note for row in rows], ["é", None, ""])

    def test_keeps_the_label_in_a_cursor(self):
        cursor = self.open_cursor(UseDeclareFetch=1, Fetch=1)
        cursor.execute(SAMPLE_STATEMENT)
        self.assertEqual([row._answer for row in cursor.execute(REVENUE_QUERY)], ["approximate"] * 2)
