"""A dbt seed rounds numbers and times to the type of their column without a message.

Promise (docs/dbt.md): a seed fails if it would lose an offset, a time of day or digits.

Trigger: the values below, each of which has more than its column holds. `--control` has values that fit.

Expected: each seed fails.
"""
from dbt_project import PROFILE, PROJECT, run_dbt, write_files
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port, "pricing")})
    # The declared type, a value that fits it, and one that does not.
    cases = {"price": ("numeric(8,2)", "1.23", "1.2345"),
             "single_precision": ("real", "16777216", "16777217"),
             "double_precision": ("float8", "9007199254740992", "9007199254740993"),
             "nanoseconds": (None, "2024-01-01T10:00:00.123456", "2024-01-01T10:00:00.123456789"),
             "compact_offset": ("timestamp", "20240101 103000", "20240101 103000+02")}
    project = PROJECT + "seeds:\n  pricing:\n"
    for name, (type_name, exact_text, lossy_text) in cases.items():
        if type_name:
            project += f"    {name}: {{+column_types: {{item: '{type_name}'}}}}\n"
        write_files(directory, {f"seeds/{name}.csv": f"item\n{exact_text if IS_CONTROL else lossy_text}\n"})
    write_files(directory, {"dbt_project.yml": project})
    run_dbt(directory, "seed")
    tables = connection.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = 'pricing'").fetchall()
    observed = {name: connection.execute(f"SELECT item::text FROM pricing.{name}").fetchone()[0] for name, in tables}
report_result(len(observed) == (len(cases) if IS_CONTROL else 0), f"stored values: {observed}")
