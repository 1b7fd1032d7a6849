# Independent check of the load history, exports, rankings and profiles

A model that had not written these features used them on real processes: one coordinator and up to three nodes, on three shared cores.
It had the code and the user docs, but not the authors' notes. Each defect below was first seen on a running cluster.

## Fixed

| Trigger | Observed | Fix | Test |
|---|---|---|---|
| `TRUNCATE`, then an `ALTER COLUMN TYPE` that copies the table, in one transaction | The loader skipped every directory, exited with 0, and left the table empty. The truncation was discarded with the old table. | The commit records it for the copy | `LoadedFilesTest` |
| An upsert, or an update by primary key | Readers kept the row samples of the replaced values. Only a write that removed a key made loads stale, and the test's table had no key. | So does a delta that counts removed rows | The same |
| A value of a `COLUMN=VALUE` directory is masked and purged, and a role then gets `SELECT` | It read `email=alice%40x.org` from `location` | A stale load with such a path is hidden from roles that only read | The same |
| `--ignore-column salary` | Readers got the hash of the whole file, which confirms a guess at the salary | Such a load is treated as stale | The same |
| Stray quotes in a tab-separated file, with `N/A` in a number column of the first line | Two rows became one, with exit code 0 | With tabs or `\|`, the field counts alone decide | `FileLoaderTest` |
| A quoted CSV file with `"12 Main St`, a line break and `Springfield, IL"` in its second text column | Refused, although release 0.5.0 loaded it | It loads if any other value needs its quotes | The same |
| `n = (SELECT max(n) ...)`, or a condition on `percent_rank`, `ntile` or a running total, over 300,000 groups in 0.1 to 0.4 s | Arbitrary groups were listed, and none of three leaders | `GroupRanking` classifies these, and sorted regroupings, as rankings | `RankedGroupsTest` |
| `cohash sql --format csv` of that grouping, in 0.2 s | 80 labeled rows, and exit code 0 | It fails, unless the sample was requested | `LabelTest` |
| `FETCH` in the shell's `csv` format, from a cursor over such a result | A partial list, and exit code 0. Only `DECLARE` has the label notice. | The shell remembers it for the cursor, and fails the `FETCH` | `ExportTest` |
| The masked path value above, and a role with `SELECT` and `INSERT` | It read the value from `location` | It gets only the paths whose values it names. Hiding the whole load would let a moved directory load twice. | `LoadedFilesTest` |

## Open

- A role with `SELECT` and `INSERT` can confirm guesses at a masked value in a path, many in one query, because it may resume any directory that it names.
  If only a symbolic link supplied the value, naming the link's target returns the value's hash. A purge also keeps the paths.
- Such a role does not recognize a stale partition directory that was copied, without its times, to a path with another spelling of its values.
- After an upgrade, only an admin can reload a directory of which one table was created again (`upgraded_directory_refuses_recreated_table`).
  The id's hashes cover both tables. Showing it would confirm guesses at the dropped rows, and without it the loader cannot tell that the other table's files are unchanged.
- A ranking that needs all groups, such as one over a `ROLLUP`, mostly got only its label under deadlines below 1 s. On saturated cores about half got `53000` instead.
  The forms that were added above now behave the same way.
- `HAVING sum(amount) > 100000` is no ranking, so a first wave lists a sampled group as possibly missing, and not the three that pass. The label says that groups may be missing.

## Without a finding

- Three concurrent loaders of 40 directories and their copy, while the coordinator was killed: 16,000 rows, each once.
- The history after `ALTER TABLE`, a rolled-back `TRUNCATE`, savepoints, `TRUNCATE CASCADE`, a cascading deletion, and large writes beside a `TRUNCATE`.
- An upgrade from 0.5.0, followed by repeated loads, `TRUNCATE`, a backup and a restore. The loader of 0.5.0 skips its own directories, and fails at any other.
- `COPY TO` in the shell, with one replica down and with 11 of 32 partitions down: every row, or `53000`. psql and the HTTP API were not run.
- 70 variants of a CSV file with quotes and line breaks: `--check` accepts and refuses the same ones as in 0.5.0.
- The console's export, by its code. It runs no query, and saves the answer that the user has seen with its label. Every row has the label columns,
  the file's name starts with `approximate`, and a result that the page truncates cannot be exported. It stays as it is.
- Rankings by text keys, with `DISTINCT ON`, `LATERAL`, and a common table that is read twice. Split keys were not tried.
- `EXPLAIN ANALYZE`, `profile` and `cohash.query_rounds`, for a role with a filtering view and a hidden key: queries, writes, `MERGE`, cursors, recursion and `COPY`.

## The tests that the top-N change edited

`SmallestSampleTest` and `HeldGroupsTest` each lost a query with `ORDER BY ... LIMIT`. Their limits on the rows sent cannot hold for a ranking, which merges all groups.
`RankedGroupsTest` had not restored three other checks: a lower bound in the first row, `_groups_possibly_missing`, and coverage on data without clear leaders.
They are now in it and in `HeldGroupsTest`, and passed without a change of the product.
