import unittest

import psycopg

from support import REVENUE_QUERY, SAMPLE_STATEMENT, TYPED_COLUMNS, TYPED_ROWS, URL


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = psycopg.connect(URL)
        self.addCleanup(self.connection.close)

    def test_scrolls_through_every_type(self):
        self.connection.execute("SET cohash.answer_mode = exact")
        self.connection.execute(f"CREATE TEMP TABLE typed {TYPED_COLUMNS}")
        placeholders = ", ".join(["%s"] * len(TYPED_ROWS[0]))
        self.connection.cursor().executemany(f"INSERT INTO typed VALUES ({placeholders})", TYPED_ROWS)
        for is_binary in (False, True):
            with self.connection.cursor("rows", binary=is_binary, scrollable=True) as cursor:
                cursor.execute("SELECT * FROM typed WHERE id > %s ORDER BY id", [0])
                self.assertEqual(cursor.fetchall(), TYPED_ROWS)
                cursor.scroll(0, "absolute")
                self.assertEqual(cursor.fetchone(), TYPED_ROWS[0])

    def test_keeps_the_label_in_a_cursor(self):
        notices = []
        self.connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        self.connection.execute(SAMPLE_STATEMENT)
        with self.connection.cursor("revenue", row_factory=psycopg.rows.dict_row) as cursor:
            cursor.execute(REVENUE_QUERY)
            self.assertIn("approximate answer: 100 of 200 partitions", notices[0])
            self.connection.execute("SET cohash.answer_mode = exact")
            for _ in range(2):
                row = cursor.fetchone()
                self.assertEqual(row["_answer"], "approximate")
                self.assertLess(row["revenue_low"], row["revenue_high"])
