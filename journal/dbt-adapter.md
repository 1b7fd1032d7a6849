# The dbt adapter

## Problem
dbt replaces a model by renaming the old relation, and Cohash refused to rename a table or view that a view read. It also reads `pg_depend`, which was empty, and sends `COMMENT ON`, `MERGE` and `ALTER TABLE` with several actions.

## Decisions
| Question | Options | Choice |
|---|---|---|
| Base | dbt-postgres, or dbt-core's `SQLAdapter` | `SQLAdapter` with psycopg 3. dbt-postgres was not available, so nothing is claimed about it. dbt-core's own materializations run unchanged. |
| Staging the new rows of an incremental model | A temporary table holds 100,000 rows. A permanent table writes every row twice. | A temporary view for `append`, `merge` and snapshots, which read it in one statement. `delete+insert` would evaluate a view again after its own deletion, so it stages in a table that one transaction creates and drops. |
| Answers | The default for dbt is `explicit`, with a deadline of 3 s | `exact`, with the role's longest deadline. A test must judge every row. |
| Numbers of seeds | dbt's default is `float8` | `numeric`, so that 10.10 stays exact. Columns without a scale already existed through `CREATE TABLE AS`; keys still need a scale. |
| A table colocated with a source | Its foreign key would block deletions from the source | `ON DELETE CASCADE` |
| A view after a rename | Rewrite its stored text in the state machine, or map the names | The state machine has no parser, and views already mapped names for `SET SCHEMA`. Only the displayed definition is rewritten (`ViewText`). |
| Comments | A field of each table, column and view, or one list in the catalog | A list. A comment then does not change a table's definition, which would fail concurrent transactions with 40001. |

## Wrong guesses
- Models had an empty database name. The profile's default seemed to be lost, but dbt passes on only the fields that `_connection_keys` lists.

## Not done
- `pg_depend` lists whole relations, not the columns that a view reads. Renaming or dropping any column of a table under a view therefore still fails.
- The example has five rows, and has not been timed on large tables. `pip install` has not resolved the dependencies from PyPI; they came from conda-forge.
