"""Prints what SQLAlchemy and pandas learn from the server whose URL is in COHASH_URL."""

import os

import pandas
import sqlalchemy

engine = sqlalchemy.create_engine(os.environ["COHASH_URL"])
metadata = sqlalchemy.MetaData()
metadata.reflect(engine, views=True)
for table in metadata.sorted_tables:
    print(
        table.name,
        [f"{column.name} {column.type}" for column in table.columns],
        [column.name for column in table.primary_key],
        sorted(key.target_fullname for key in table.foreign_keys),
    )

query = "SELECT product_id, sum(amount) AS total FROM line_items GROUP BY 1"
print(pandas.read_sql(query, engine)[["total", "total_low", "_answer"]].values.tolist())
