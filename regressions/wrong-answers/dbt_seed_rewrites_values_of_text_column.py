"""A repeated dbt seed changes the values of a text column whose rows did not change.

Promise (docs/dbt.md): a seed fails if it would lose digits. Issue 49: dbt stores the value that the file has, or fails.

Trigger: the only code with a letter is removed from the file, so that dbt reads the others as numbers, and sends those to the
existing text column. `--control` keeps that row.

Expected: the codes 007 and 12E3 stay, or the seed fails.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    write_files(directory, {"seeds/stores.csv": "code\n007\n12E3\nA1\n"})
    if run_dbt(directory, "seed") != 0:
        report_inconclusive("the first seed failed")
    if not IS_CONTROL:
        write_files(directory, {"seeds/stores.csv": "code\n007\n12E3\n"})
    exit_code = run_dbt(directory, "seed")
    codes = [code for code, in connection.execute("SELECT code FROM pricing.stores WHERE code <> 'A1' ORDER BY code")]
report_result(codes == ["007", "12E3"], f"expected ['007', '12E3']; observed {codes}, with exit code {exit_code}")
