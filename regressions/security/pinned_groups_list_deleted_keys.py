"""PRIV-11 (docs/privileges.md, "Earlier load versions"): a grant does not reveal values that were deleted before it.

Trigger: a role can read sales, but not the replicated table products that it references. An admin deletes a product,
and then grants SELECT on products. The role pins the version before the deletion, and groups a sample of sales by
product. The deleted key is listed as a possibly missing group, although a query of products at that version is refused.
--control leaves out the pin.
"""

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

DELETED_KEY = "unannounced-phone"

with start_cluster(2, 32) as cluster, cluster.open_connection() as admin:
    admin.execute("SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts;
        CREATE SCHEMA shop;
        CREATE TABLE shop.products (name text PRIMARY KEY) DISTRIBUTED REPLICATED;
        CREATE TABLE shop.sales (sale_id integer PRIMARY KEY, name text REFERENCES shop.products);
        GRANT USAGE ON SCHEMA shop TO maria;
        GRANT SELECT ON shop.sales TO maria""")
    admin.execute("INSERT INTO shop.products VALUES ('kettle'), (%s)", [DELETED_KEY])
    copy_rows(admin, "shop.sales", [(key, "kettle") for key in range(1000)])
    earlier_version = admin.execute("SELECT load_version FROM cohash.cluster").fetchone()[0]
    admin.execute("DELETE FROM shop.products WHERE name = %s", [DELETED_KEY])
    admin.execute("GRANT SELECT ON shop.products TO maria")

    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.deadline = '30s'; SET cohash.sample_percent = 20")
        try:
            if not IS_CONTROL:
                maria.execute(f"SET cohash.load_version = {earlier_version}")
            observed = [row[0] for row in maria.execute("SELECT name, count(*) FROM shop.sales GROUP BY name")]
        except psycopg.Error as error:
            observed = [f"SQLSTATE {error.sqlstate}"]

report_result(DELETED_KEY not in observed, f"expected: no group {DELETED_KEY}; observed: {observed}")
