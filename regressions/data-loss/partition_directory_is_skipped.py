"""The loader omits a partition directory whose value ends in .md or .sql, and reports success.

Promise (docs/cli.md, "load" and "Many batches"): a directory named COLUMN=VALUE supplies a column, and
"each directory that holds files, at any depth, is one batch". The page exempts partition
directories from the rule that skips auxiliary names only for a leading underscore.

Trigger: an export is partitioned by site, and one site is the Moldovan shop.md. `--control` names
that site shop.ro.

Expected: both rows are loaded, or the output names the directory that was left out.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_result, start_cluster

SITES = ["shop.com", "shop.ro" if IS_CONTROL else "shop.md"]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (sale_id integer, site text)")
    export_directory = cluster.directory.parent / "export"
    for sale_id, site in enumerate(SITES):
        (export_directory / f"site={site}").mkdir(parents=True)
        (export_directory / f"site={site}" / "part-0.csv").write_text(f"sale_id\n{sale_id}\n")
    process = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), f"sales={export_directory}"],
        capture_output=True,
        text=True,
        timeout=120,
    )
    output = process.stdout + process.stderr
    print(output, end="")
    sites = [row[0] for row in connection.execute("SELECT site FROM sales ORDER BY sale_id")]
report_result(
    sites == SITES or (SITES[1] not in sites and SITES[1] in output),
    f"expected the sites {SITES}; observed exit code {process.returncode} and {sites}",
)
