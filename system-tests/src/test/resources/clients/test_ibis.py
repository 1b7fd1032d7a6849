import unittest

import ibis
import psycopg

from support import REVENUE_QUERY, SAMPLE_STATEMENT, URL


@ibis.udf.scalar.builtin
def cohash_answer() -> str: ...


class IbisTest(unittest.TestCase):
    def setUp(self):
        self.backend = ibis.connect(URL, options="-c cohash.answer_mode=explicit -c cohash.deadline=2min")
        self.addCleanup(self.backend.disconnect)
        self.sales = self.backend.table("sales")
        self.revenue = self.sales.group_by("region").agg(revenue=ibis._.amount.sum()).order_by("region")

    def test_reads_an_expression(self):
        self.assertIn("sales", self.backend.list_tables())
        self.assertEqual(list(self.revenue.execute()["revenue"]), [2001000, 2000000])
        self.assertEqual(self.revenue.to_pyarrow()["revenue"].to_pylist(), [2001000, 2000000])
        self.assertEqual(self.sales.filter(ibis._.id < 4).region.mode().execute(), "south")

    def test_extends_a_sql_query(self):
        self.assertEqual(self.backend.sql(REVENUE_QUERY).revenue.max().execute(), 2001000)

    def test_joins_and_stores_local_rows(self):
        factors = ibis.memtable({"id": [2, 4], "factor": [10, 100]})
        joined = self.sales.join(factors, "id").select("id", "factor", "region")
        stored = self.backend.create_table("factors", joined, overwrite=True)
        self.assertEqual(stored.factor.sum().execute(), 110)

    def test_gets_an_estimate_only_with_its_label(self):
        self.backend.raw_sql(SAMPLE_STATEMENT).close()
        with self.assertRaises(psycopg.errors.InsufficientResources):
            self.revenue.execute()
        labeled = self.revenue.mutate(answer=cohash_answer())
        self.assertEqual(list(labeled.execute()["answer"]), ["approximate"] * 2)

    def test_fails_instead_of_dropping_label_columns(self):
        self.backend.raw_sql(SAMPLE_STATEMENT + "; SET cohash.answer_mode = best_effort").close()
        for read_result in (
            self.revenue.execute,
            self.revenue.to_pyarrow,
            self.sales.count().execute,
        ):
            self.assertRaises(ValueError, read_result)
