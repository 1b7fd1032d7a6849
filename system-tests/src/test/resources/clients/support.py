"""The server of the client tests. COHASH_URL connects as admin, and SalesFixture made `sales`."""

import datetime
import decimal
import os
import urllib.parse
import uuid

URL = os.environ["COHASH_URL"]
URL_PARTS = urllib.parse.urlsplit(URL)

REVENUE_QUERY = "SELECT region, sum(amount) AS revenue FROM sales GROUP BY region ORDER BY region"
SAMPLE_STATEMENT = "SET cohash.sample_percent = 50"

TYPED_COLUMNS = """(id integer PRIMARY KEY, flag boolean, small smallint, large bigint,
  price numeric(8,2), ratio real, score double precision, note text, code varchar(5), unit char(3),
  token uuid, sold_on date, sold_at timestamp, paid_at timestamptz, opens_at time)"""
TYPED_ROWS = [
    (
        1,
        True,
        -2,
        2**62,
        decimal.Decimal("-12.50"),
        0.5,
        1e-300,
        'a "b",\n\\é',
        "",
        "kg ",
        uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        datetime.date(1999, 12, 31),
        datetime.datetime(2024, 2, 29, 1, 2, 3, 4),
        datetime.datetime(2024, 2, 29, tzinfo=datetime.timezone.utc),
        datetime.time(9, 30, 0, 50),
    ),
    (2, *[None] * 14),
]
