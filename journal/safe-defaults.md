# Two defaults became safe

A model did this work.

## The problem

- `cluster start` prints the URL of `admin`, which got estimates in any client. Superset and ORMs drop the label columns, and showed an estimate as a plain number.
- Every relation in `public` was granted to `PUBLIC`. `GRANT SELECT (price) ON products TO vendor` therefore restricted nothing.
  To keep copies of private data private, the binder inferred whether a new relation derived from restricted data: through views, functions, temporary tables,
  arguments of `EXECUTE`, pinned versions and recursions. Seven scripts in regressions/security each show a path that this inference once missed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where admin's membership is stored | A new component of the catalog; a stored copy of the role | The copy. `GRANT` and `REVOKE` then need no new command, and a catalog without the copy, which is every earlier snapshot and backup, means the earlier role. The hash of a backup's roles stays the same. |
| Which groups admin can join | Any; only `analysts` | Only `analysts`. A superuser gains nothing from another, and merging a backup's memberships could form a cycle. |
| New tables of an upgraded cluster | Still public; private | Private. Without the inference, a public default would publish every `CREATE TABLE AS` of private data. |
| The stored default for all creators | Delete it at the upgrade; ignore it | Ignore it from format 6 on. Log entries of formats 4 and 5 that follow a snapshot still need it, and no log entry marks an upgrade. |
| Replacing a view that has the earlier grant | Keep the grant; always revoke it; revoke it if the new text names restricted data | The third. The first publishes private data that nobody granted, and the second breaks a nightly `CREATE OR REPLACE`. The state machine decides from the view's dependencies. |

A view of format 4 does not record whether its grant was explicit. Release 0.5.0 guessed that by binding the earlier text, which caused two bugs. It now counts as automatic, and the notice says how to grant it again.

The harness cannot share tables for all scripts: a `RESTORE` refuses a cluster that has default privileges, and five scripts expect a copy to be private. So regressions/public_tables.txt lists those that need it.

These scripts of regressions/security no longer reach the code that they were written for. They pass because a new relation is private, and fail only if an automatic grant returns.
They cannot go on that list, since an explicit default privilege rightly publishes their copies.

| Scripts | Their trigger now |
|---|---|
| `copy_through_temporary_table_is_public`, `temporary_view_publishes_private_function`, `recursive_copy_publishes_masked_version` | Deleted with the inference |
| `replaced_view_keeps_grant_after_revoke`, `concurrent_view_publishes_replacement` | Needs a view of an earlier release, which `upgraded_view_publishes_private_table` has |
| `dbt_recreated_view_regains_public_grant` | Needs a default privilege of the role that runs dbt. A copy of the script with one passed. |

## Tests

`AnswerModeDefaultTest.givesAdminEstimatesOnlyAsAMemberOfAnalysts`, the scenario `new_relations_are_private`, and `FormatCompatibilityTest`, which replays the logs and restores the backups of earlier releases.
