"""dbt keeps values, views and grants when a model's columns change, and changes nothing when a model or seed fails.

Promise (docs/dbt.md, "What works"): seeds, snapshots, contracts and `on_schema_change` work, and a model is one transaction.

Trigger: a source widens two string columns and loses a third, under every strategy and under views. Then seeds and models fail.
There is no control.

Expected: the rows of EXPECTED_ROWS, both before and after the failures.
"""

import json
import os
import subprocess
from pathlib import Path

from harness import COHASH, report_inconclusive, report_result, start_cluster

ADAPTER_DIRECTORY = Path(COHASH).resolve().parents[1] / "dbt-cohash" / "src"
PROFILE = """
pricing:
  target: test
  outputs:
    test: {type: cohash, host: "%s", port: %d, user: builder, password: a long passphrase, schema: pricing}
"""
INCREMENTAL_MODEL = """
{{ config(materialized='incremental', unique_key='id', on_schema_change='sync_all_columns', %s) }}
select * from public.sales {%% if is_incremental() %%} where code >= (select max(code) from {{ this }}) {%% endif %%}"""
TEXTS_BY_NAME = {
    "dbt_project.yml": "name: pricing\nprofile: pricing\nflags: {send_anonymous_usage_stats: false, use_colors: false}\n",
    "seeds/rates.csv": 'rate,starts_at,budget\n1e3,2024-10-27T02:30:00+02:00,"1,234.5"\n',
    "models/merged.sql": INCREMENTAL_MODEL % "distribution={'by': 'code'}",
    "models/replaced.sql": INCREMENTAL_MODEL % "incremental_strategy='delete+insert', distribution={'by': 'id'}",
    "models/keys.sql": "{{ config(unique_key='id') }} select id from public.sales",
    "models/codes.sql": "{{ config(unique_key='code') }} select id, code::text from public.sales",
    "models/notes.sql": "{{ config(grants={'select': ['analysts']}, persist_docs={'relation': true, 'columns': true}) }}"
    " select note from {{ ref('merged') }} -- a comment",
    "models/note_lengths.sql": "select length(note) from {{ ref('notes') }}",
    "models/colors.sql": "select color from {{ ref('merged') }}",
    "models/rate_list.sql": "select {{ dbt.listagg('distinct rate') }} as rates from {{ ref('rates') }}",
    "snapshots/history.sql": "{% snapshot history %} {{ config(unique_key='id', strategy='timestamp', updated_at='updated_at',"
    " hard_deletes='new_record') }} select id, code, note, updated_at from public.sales {% endsnapshot %}",
    "models/schema.yml": """
models:
  - {name: notes, description: Each note, columns: [{name: note, description: It's text}]}
  - name: keys
    config: &contract {materialized: incremental, on_schema_change: fail, contract: {enforced: true}}
    columns: [{name: id, data_type: bigint, constraints: [{type: primary_key}]}]
  - name: codes
    config: *contract
    constraints: [{type: primary_key, columns: [id]}]
    columns:
      - {name: id, data_type: bigint, constraints: [{type: foreign_key, to: "ref('keys')", to_columns: [id]}]}
      - {name: code, data_type: text}
""",
}
EXPECTED_ROWS = {
    "SELECT id, code, length(note) FROM merged": [(1, "a", 1), (2, "b", 1), (3, "c-longer", 300)],
    "SELECT id, code, length(note) FROM replaced": [(1, "a", 1), (2, "b", 1), (3, "c-longer", 300)],
    "SELECT id, code FROM keys JOIN codes USING (id)": [(1, "a"), (2, "b"), (3, "c-longer")],
    "SELECT * FROM note_lengths": [(1,), (1,), (300,)],
    "SELECT has_table_privilege('analysts', 'notes', 'select')": [(True,)],
    "SELECT description FROM pg_description WHERE objoid = 'notes'::regclass": [("Each note",), ("It's text",)],
    "SELECT id, length(note) FROM history WHERE now() - dbt_valid_from BETWEEN '0' AND '1 hour'": [(1, 1), (3, 300)],
    "SELECT rates, starts_at = '2024-10-27 00:30Z' FROM rate_list, rates": [("1000", True)],
    "SELECT relname FROM pg_class WHERE relname LIKE '%\\_\\_dbt%' OR relname = 'colors'": [],
}


def write_files(directory: Path, texts_by_name: dict[str, str]) -> None:
    for name, text in texts_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def run_dbt(directory: Path, arguments: str, expected_statuses: set[str]) -> None:
    environment = os.environ | {"PYTHONPATH": str(ADAPTER_DIRECTORY), "DO_NOT_TRACK": "1"}
    results_path = directory / "target" / "run_results.json"
    results_path.unlink(missing_ok=True)
    subprocess.run([os.environ["COHASH_DBT"], *arguments.split()], cwd=directory, env=environment, timeout=300)
    statuses = {result["status"] for result in json.loads(results_path.read_text())["results"]}
    if statuses != expected_statuses:
        report_result(False, f"dbt {arguments} ended with {statuses}, expected {expected_statuses}")


if "COHASH_DBT" not in os.environ:
    report_inconclusive("COHASH_DBT is not set")

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("""
        CREATE ROLE builder PASSWORD 'a long passphrase';
        ALTER ROLE builder SET TimeZone = 'Asia/Tokyo';
        CREATE SCHEMA pricing AUTHORIZATION builder;
        CREATE TABLE sales (id bigint PRIMARY KEY, code varchar(2), note varchar(5), color text, updated_at timestamptz);
        INSERT INTO sales VALUES (1, 'a', 'x', 'red', '2024-01-01'), (2, 'b', 'y', 'blue', '2024-01-01');
        SET search_path = pricing, public""")
    directory = cluster.directory.parent / "project"
    write_files(directory, TEXTS_BY_NAME | {"profiles.yml": PROFILE % (connection.info.host, connection.info.port)})

    def check_rows() -> None:
        for query, expected_rows in EXPECTED_ROWS.items():
            if (rows := sorted(connection.execute(query))) != expected_rows:
                report_result(False, f"{query} returned {rows}, expected {expected_rows}")

    run_dbt(directory, "build", {"success"})
    connection.execute("ALTER TABLE sales DROP color, ALTER code TYPE varchar(20), ALTER note TYPE text")
    connection.execute("DELETE FROM sales WHERE id = 1; INSERT INTO sales VALUES (3, 'c-longer', repeat('z', 300), now())")
    run_dbt(directory, "build --select merged replaced keys codes history", {"success"})
    check_rows()

    connection.execute("UPDATE sales SET code = 'a' WHERE id = 2")
    failing_model = "{{ config(materialized='incremental', on_schema_change='sync_all_columns', unique_key='id', %s) }} select 1::bigint as id"
    write_files(
        directory,
        {
            "models/merged.sql": failing_model % "post_hook='select 1 / 0'",
            "models/replaced.sql": failing_model % "post_hook='select 1 / 0', incremental_strategy='delete+insert'",
            "seeds/prices.csv": 'price\n"4,50"\n',
            "seeds/schema.yml": "seeds: [{name: rates, config: {column_types: {starts_at: timestamp}}}]",
        },
    )
    run_dbt(directory, "run --select merged replaced codes", {"error"})
    run_dbt(directory, "seed --full-refresh", {"error"})
    check_rows()
report_result(True, "all rows are as expected")
