"""With only white space selected, the console runs the whole editor, writes included.

Promise (API-10; docs/console.md): Ctrl+Enter runs the selection.

Trigger: the editor has a SELECT, an empty line and a TRUNCATE. The empty line is selected, as by a
triple click one line too low. The control selects the SELECT. Needs Chromium and its driver.

Expected: the TRUNCATE, which is not selected, does not run.
"""

import shutil

from harness import report_inconclusive, report_result, start_cluster
from interactive_clients import run_in_console


if not shutil.which("chromedriver"):
    report_inconclusive("chromedriver is not installed")
with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales AS SELECT id, id % 8 AS region FROM generate_series(1, 4000) id")
    run_in_console(
        cluster,
        """
const editor = document.querySelector(".CodeMirror").CodeMirror;
editor.setValue("SELECT 1;\\n\\nTRUNCATE sales;");
editor.setSelection(...(arguments[2] ? [0, 9] : [10, 11]).map((index) => editor.posFromIndex(index)));
getElement("sql").dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", ctrlKey: true }));
await waitUntil(() => !getElement("run").disabled);
done(null);
""",
    )
    row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
report_result(row_count == 4000, f"{row_count} of 4000 rows remain")
