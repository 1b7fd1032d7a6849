# A load history replaces the hashes in batch ids

Models did this work.

## The problem

Up to release 0.5.0, the only record of a loaded directory was its batch id: 256 characters with a hash of all its files, of its path and
inode, of about nine large files and of seven rows. That had three consequences.

- Every role can read batch ids. A role without access to a salary column confirmed its values from the row hashes in 2.4 s (`batch_id_reveals_rows.py`).
- An id had no room for each file, so `ResumePlanner` inferred the rest in 1,162 lines. Three scripts still loaded rows twice.
- An id outlives its tables, so a repeated `--batch-id` reported success for a table that had been dropped and created again.

## Options

| Option | Outcome |
|---|---|
| Key the hashes with a secret of the cluster | Not built. The loader would need the key, and the id would still have room for nine files. |
| A hidden table on the nodes | Not built. It scales further, but the commit could not check it in its log entry, and a resume would need every partition. |
| A list per table in the replicated metadata | Chosen. Snapshots, backups and the commit's conflict check already cover that state. |
| The server decides which files are new | Not built. The decision needs the client's file system: whether the original is still beside a copy, or has gone. |
| Fail a commit after any concurrent load of its table | Not built. Independent loaders of one table would upload each batch again. The check compares directories, files and samples. |

A record for each file would take about 190 bytes of heap (counted, not measured), so a directory's files are packed into one array: at most 68 bytes and the name.

## Decisions

- **`TRUNCATE` erases the history.** Before, the repeated command skipped every directory and left the table empty, with exit code 0. The cost falls on a
  job that truncates a staging table and relies on the skip. It must name only its new directories, or use `DELETE`.
- **Hashes are hidden once rows are removed.** A role that is granted `SELECT` later could otherwise confirm deleted rows. It then compares sizes and modification times.
- **The check must not be an oracle.** The first design let the log entry compare from the version that the client claimed to know. A client could
  claim 0, and test guessed hashes against loads that it may not read. The coordinator now compares up to the checked version, under the role's privileges.
- **A move is recorded only with the next commit from the new path.** A commit without rows for each moved directory would make `--duplicates skip` final,
  and `--duplicates load` could no longer correct it.

## What the seeded test found

`RandomResumeTest` moves, copies, links and edits files of unique rows between commands. The first version kept one row sample for each directory, as the ids did.
It stored rows twice in 4 of 100 seeds, each with files that were both edited and moved to another inode. The sample of a single file now counts too, if that file has left its path.
2,000 seeds then passed. It does not count while the original exists, since a small table often repeats most of its rows each day.

## Cost

The command's CPU time in seconds, with 2 nodes on 3 shared cores. Each load ran once, and each repetition twice.

| Directories × files × rows | Load, 0.5.0 | Load, now | Repetition, 0.5.0 | Repetition, now |
|---|--:|--:|--:|--:|
| 20 × 500 × 10 | 16.1 | 17.3 | 3.5 to 3.6 | 5.2 to 5.3 |
| 2 × 2 × 1,000,000 | 9.0 | 8.9 | 2.3 | 3.0 |

This measurement found that a directory of 2,000 files exceeded the limit on a setting's value, which no test had reached. A repetition
first took three times as long as in 0.5.0, because it opened each file for its header. It now does so only below a partition directory.

With a heap of 1 GiB, a coordinator recorded 2 million files, at 1.0 to 1.7 s for each 100,000. Reading them is the limit, because `cohash.loaded_files` is computed whole:
a command took 3, 7.5 and 13 s with 100,000, 300,000 and 600,000 files, and failed for memory with a million. So did a command for another table, until
`cohash.history_tables` restricted the view. Loads that run on the server should look files up in the history itself.

## The three open scripts

| Script | What decides it |
|---|---|
| `link_to_sibling_directory_loads_twice` | The command loads each real path once for each table and partition. |
| `partition_renamed_to_other_value_loads_twice` | Other values no longer prove other rows, if the inode is the same and the old path has gone. |
| `recreated_directory_loads_twice_after_all_rows_changed` | The directory's modification time, which `mv` and `cp -a` preserve, and an edit in place does not change. |

The last had been [called undecidable](bugs/moved-directory-with-changed-rows-loads-twice.md), on the wrong assumption that a copy keeps no attribute.
The time counts only if it has a fraction of a second and precedes the directory's creation: directories that one program creates share a clock tick,
and archives often store whole seconds.

A narrower case is undecidable. If the move keeps no time, or the files are replaced rather than edited, and most rows change, the file system and
the cluster are exactly as if the directory had been deleted and the next day delivered. `moved_directory_loads_twice_after_all_rows_changed.py` requires that to load.
