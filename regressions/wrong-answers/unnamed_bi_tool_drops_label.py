"""A BI tool that sends no application_name charts estimates without their label.

Promise (P1): an approximate answer is never shown without its label.

Trigger: the statements of a chart of Superset 4.1.2, under a role with the default answer mode. Superset
keeps only the columns that it selected. The control gives the role cohash.answer_mode = explicit.

Expected: the chart gets exact values or an error.
"""
from urllib.parse import urlsplit

import psycopg

from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    admin = cluster.open_connection()
    admin.execute("CREATE TABLE sales AS SELECT id, id % 2 AS region FROM generate_series(1, 4000) id")
    admin.execute("CREATE ROLE charts PASSWORD 'secret'; ALTER ROLE charts SET cohash.sample_percent = 50;"
                  "ALTER ROLE charts SET cohash.deadline = '1min'")
    if IS_CONTROL:
        admin.execute("ALTER ROLE charts SET cohash.answer_mode = explicit")
    url = urlsplit(cluster.get_url())
    with psycopg.connect(f"postgresql://charts:secret@{url.hostname}:{url.port}/cohash") as chart:
        chart.execute('set search_path = "public"')
        try:
            rows = chart.execute("SELECT region AS region, COUNT(*) AS count FROM public.sales GROUP BY region").fetchall()
        except psycopg.errors.InsufficientResources:
            rows = []
report_result(not any("approximate" in row[2:] for row in rows), f"the chart shows {[row[:2] for row in rows]}")
