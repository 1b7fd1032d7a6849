"""With --decimal-separator , the loader reads the directory rate=1.125 as 1125.

Promise (docs/cli.md, "load" and "CSV"): a directory named COLUMN=VALUE supplies a column, as Hive, Spark
and pandas write it. The loader never guesses, and stops at a value that has two readings.

Trigger: the files have decimal commas, but the tools that write partition directories use a
point. The option that the files need is also applied to the directory's value. `--control` writes
the file with a point and omits the option.

Expected: the stored rate is 1.125, or the load fails and stores nothing.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (sale_id integer, amount numeric(10,2), rate numeric(10,3))")
    export_directory = cluster.directory.parent / "export"
    (export_directory / "rate=1.125").mkdir(parents=True)
    amount = "4.50" if IS_CONTROL else '"4,50"'
    (export_directory / "rate=1.125" / "part-0.csv").write_text(f"sale_id,amount\n1,{amount}\n")
    options = [] if IS_CONTROL else ["--decimal-separator", ","]
    process = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), *options, f"sales={export_directory}"],
        capture_output=True,
        text=True,
        timeout=120,
    )
    print(process.stdout + process.stderr, end="")
    rows = connection.execute("SELECT amount::text, rate::text FROM sales").fetchall()
report_result(
    rows == [("4.50", "1.125")] or (process.returncode != 0 and not rows),
    f"expected [('4.50', '1.125')] or a failure; observed exit code {process.returncode} and {rows}",
)
