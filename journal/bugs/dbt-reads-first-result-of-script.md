# dbt read the first result of several statements

- **Found by** a model that reviewed the adapter.
- **Symptom.** A contract with a `sql_header` failed, and a `run_query` of two statements returned the value of the first.
- **Cause.** A cursor of psycopg 3 starts at the first result. dbt expects the last, as psycopg2 has it.
- **Fix.** `LastResultCursor` advances after each call. `delete+insert` now reports the row count of its `INSERT`. It costs nothing.
- **Test.** The script `dbt_reads_first_result_of_script.py`.
