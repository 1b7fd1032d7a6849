"""Two examples of docs/loading.md fail on the schema of docs/sql.md, to which that page refers.

Promise (LOAD-7, LOAD-8): the documented upsert, and the replacement of a bad load, work.

Trigger: the examples, read from those files and run unchanged in psql. The upsert needs an `orders`
table with the third column `status`, and the replacement needs ON DELETE CASCADE. The control
changes the schema accordingly.

Expected: both succeed.
"""

import re
import subprocess
from pathlib import Path

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

DOCUMENT_DIRECTORY = Path(COHASH).parent.parent / "docs"
CSV_BY_TABLE = {
    "orders": "order_id,customer_id,order_date\n42,7,2027-01-05\n",
    "line_items": "order_id,line_number,product_id,amount\n42,1,1,5\n",
}
ROWS = "INSERT INTO products VALUES (1); INSERT INTO customers VALUES (7); INSERT INTO orders VALUES (42, 7, '2027-01-05'); INSERT INTO line_items VALUES (42, 1, 1, 5);"


def find_example(file_name, marker):
    blocks = re.findall(r"```sql\n(.*?)```", (DOCUMENT_DIRECTORY / file_name).read_text(), re.DOTALL)
    examples = [example for block in blocks for example in block.split("\n\n") if marker in example]
    if not examples:
        report_inconclusive(f"{file_name} has no example with {marker}")
    return (
        re.sub(r"COPY (\w+) FROM STDIN.*", lambda match: f"{match[0]}\n{CSV_BY_TABLE[match[1]]}\\.", examples[0]) + "\n"
    )


schema = find_example("sql.md", "CREATE TABLE line_items")
if IS_CONTROL:
    schema = schema.replace("COLOCATE WITH orders (order_id)", "COLOCATE WITH orders (order_id) ON DELETE CASCADE")
scripts = [
    schema + ROWS,
    find_example("loading.md", "DELETE FROM orders"),
    ("ALTER TABLE orders DROP order_date; ALTER TABLE orders ADD status text;" if IS_CONTROL else "")
    + find_example("loading.md", "DO UPDATE"),
]
with start_cluster() as cluster:
    runs = [
        subprocess.run(
            ["psql", "-X", "-v", "ON_ERROR_STOP=1", cluster.get_url()],
            input=script,
            capture_output=True,
            text=True,
            timeout=60,
        )
        for script in scripts
    ]
errors = [" ".join(run.stderr.split()) for run in runs if run.returncode != 0]
report_result(not errors, "; ".join(errors) or "both examples ran")
