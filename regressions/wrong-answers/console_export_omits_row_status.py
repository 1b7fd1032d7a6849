"""In the `explicit` answer mode, the console's export has every label column but `_status`.

Promise (P5, API-9): Export CSV has the label columns, and possibly missing groups are flagged.

Trigger: a sampled HAVING query with `cohash_answer()` in `explicit` mode. The page marks rows as
uncertain or possibly missing, and the file does not. The control uses `best_effort`. Needs Chromium
and its driver.

Expected: the file has the status of each such row.
"""

import shutil

from harness import report_inconclusive, report_result, start_cluster
from interactive_clients import run_in_console


if not shutil.which("chromedriver"):
    report_inconclusive("chromedriver is not installed")
with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales AS SELECT id, id % 8 AS region FROM generate_series(1, 4000) id")
    marked_row_count, text = run_in_console(
        cluster,
        """
document.querySelector(".CodeMirror").CodeMirror.setValue(`
  SET cohash.answer_mode = ${arguments[2] ? "best_effort" : "explicit"};
  SET cohash.deadline = '20s'; SET cohash.sample_percent = 25;
  SELECT region, count(*), cohash_answer() FROM sales GROUP BY 1 HAVING count(*) >= 500`);
getElement("run").click();
await waitUntil(() => document.querySelector(".export"));
const markedRowCount = document.querySelectorAll("tr.uncertain, tr.possibly_missing").length;
URL.createObjectURL = (blob) => blob.text().then((text) => done([markedRowCount, text])) && "#query";
document.querySelector(".export").click();
""",
    )
if marked_row_count == 0:
    report_inconclusive("the page has no uncertain or possibly missing row")
exported_count = text.count('"uncertain"') + text.count('"possibly_missing"')
report_result(
    exported_count == marked_row_count,
    f"{marked_row_count} rows are marked on the page, and {exported_count} in the file; its header is {text.splitlines()[0]}",
)
