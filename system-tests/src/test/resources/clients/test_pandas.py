import unittest

import pandas
import sqlalchemy

from support import REVENUE_QUERY, SAMPLE_STATEMENT, URL


class PandasTest(unittest.TestCase):
    def setUp(self):
        self.engine = sqlalchemy.create_engine(URL.replace("postgresql:", "postgresql+psycopg2:"))
        self.addCleanup(self.engine.dispose)

    def test_writes_a_frame_with_its_index(self):
        frame = pandas.DataFrame(
            {
                "price": [1.5, None],
                "name": ["é", "b"],
                "active": [True, False],
                "valid_from": pandas.to_datetime(["2024-01-31", "2024-02-29"]),
            }
        )
        frame.to_sql("frame", self.engine, if_exists="replace")
        frame[:1].to_sql("frame", self.engine, if_exists="replace")
        frame[1:].to_sql("frame", self.engine, if_exists="append", method="multi")
        stored = pandas.read_sql("SELECT * FROM frame ORDER BY index", self.engine)
        pandas.testing.assert_frame_equal(stored[frame.columns], frame)

    def test_keeps_the_label_in_each_streamed_chunk(self):
        with self.engine.connect() as connection:
            connection.exec_driver_sql(SAMPLE_STATEMENT)
            streaming = connection.execution_options(stream_results=True)
            chunks = pandas.read_sql(REVENUE_QUERY, streaming, chunksize=1)
            self.assertEqual([list(chunk["_answer"]) for chunk in chunks], [["approximate"]] * 2)

    def test_keeps_the_label_of_a_whole_table(self):
        with self.engine.connect() as connection:
            connection.exec_driver_sql(SAMPLE_STATEMENT)
            self.assertEqual(pandas.read_sql_table("sales", connection)["_answer"][0], "approximate")
