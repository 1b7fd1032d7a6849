# A moved directory whose files and rows all changed was loaded twice

- **Found by** a model that reviewed the recorded limits.
- **Symptom.** After `day-1` became `corrected` and each amount changed, `cohash load` stored its rows beside the old ones, with exit code 0.
- **Cause.** An id recorded only the path, and hashes of files and rows.
- **Fix.** An id also has a hash of the directory's inode number and creation time, which a move within a file system retains. A match stops the load.
  The number alone would not do, since ext4 reuses it at once.
- **Ids now differ between machines,** which is why [the inode was first rejected](renamed-or-edited-directory-loads-twice.md). Every batch of a directory therefore excludes
  a concurrent load of the same files from the same path. Under `--duplicates load`, only the equal id had prevented that.
- **That exclusion first matched the command's own batch** if two partitions linked to one directory, as a testing model showed in `linked_partitions_stop_load.py`. Such ids now have neither it nor the inode.
- **Cost.** An id grows by 13 characters, or records one or two fewer files. A job that renames a loaded directory and refills it needs `--duplicates load`.
  An unchanged directory that was recreated, and whose batch is too old for `cohash.batches`, stops the load instead of being skipped.
- **Tests.** `ResumePlannerTest`, and `moved_directory_loads_twice_after_all_rows_changed.py`.

## A move to another file system

[The load history](../load-history.md#the-three-open-scripts) later recognized it by the modification time. The argument below holds where that is lost.

Such a move creates a new directory and deletes the old one. Compare two histories after `day-1` was loaded with the rows `(1, 10), (2, 10)`:

1. It is moved to `other/day-2`, and each amount is corrected to 20.
2. It is deleted, and the next day's rows `(1, 20), (2, 20)` are delivered as `other/day-2`.

The files, their attributes and the cluster are then equal, but the loader must stop in the first and load in the second. A sample of single columns cannot separate them either.
A marker file would, but needs write access to the user's data, and a copy of `*.csv` omits it. A primary key refuses the repeated rows.

If some rows are unchanged, a lower threshold than the sample's majority would catch more such moves, and stop unrelated days that share rows.
The same limit holds for the ids of 0.4.0, and where the file system reports no creation time.
