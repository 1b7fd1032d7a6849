"""The loader stores a spreadsheet's abbreviated number in a plain numeric column without a message.

Promise (docs/cli.md, "CSV"): the loader never guesses. "1.23457E+11 in an exact column" stops the
load unless `--round` is given.

Trigger: Excel has saved the code 123456789012 as 1.23457E+11, and the column is plain `numeric`.
`--control` declares it numeric(18,0).

Expected: the load exits with a nonzero code and stores nothing.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute(
        f"CREATE TABLE products (product_id integer, code {'numeric(18,0)' if IS_CONTROL else 'numeric'})"
    )
    path = cluster.directory.parent / "products.csv"
    path.write_text("product_id,code\n1,1.23457E+11\n")
    process = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), "--batch-id", "products", str(path)],
        capture_output=True,
        text=True,
        timeout=120,
    )
    print(process.stdout + process.stderr, end="")
    codes = [row[0] for row in connection.execute("SELECT code::text FROM products")]
report_result(
    process.returncode != 0 and not codes,
    f"expected a nonzero exit code and no row; observed exit code {process.returncode} and the codes {codes}",
)
