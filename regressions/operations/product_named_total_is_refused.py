"""A product list is refused if its first and third rows have the word "Total" in a name.

Promise (CLI-5; docs/cli.md): a labeled row is a total only if it has the sum of the rows above it,
or of all others. Release bb043029 loaded this file.

Trigger: the first row's id, 100001, is within 0.01% of the "sum" of the single row before the next
label, 100002. The control removes the word from the third row.

Expected: the loader exits with 0, and the table has 5 rows.
"""
import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

THIRD_NAME = "Colgate 125ml" if IS_CONTROL else "Colgate Total 125ml"

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE products (id integer PRIMARY KEY, name text, price numeric(8,2))")
    path = cluster.directory.parent / "products.csv"
    path.write_text("id,name,price\n100001,Colgate Total 75ml,3.49\n100002,Bread,1.20\n"
                    f"100003,{THIRD_NAME},4.99\n100004,Milk,0.89\n100005,Eggs,2.79\n")
    process = subprocess.run([COHASH, "load", "--url", cluster.get_url(), str(path)],
                             capture_output=True, text=True, timeout=120)
    print(process.stdout + process.stderr, end="")
    row_count = connection.execute("SELECT count(*) FROM products").fetchone()[0]
report_result(row_count == 5, f"exit code {process.returncode}; {row_count} rows, expected 5")
