# A renamed directory, or one whose largest file changed, was loaded twice

- **Found by** a model that reviewed the recorded limits.
- **Symptom.** After a row was appended to a directory's only file, or after `day-1` became `day-1.done`, the repeated command stored every row again, with exit code 0.
- **Causes.** A loaded path without its largest file counted as new data. Both fingerprints of an id include the directory's name.
- **Fix.** Any change at a loaded path other than added files stops the load. For a rename, the loader finds ids by their hash of the largest file, and computes the fingerprint
  with the name in that id. The ids are unchanged, so this works for the loads of 0.3.0 and 0.4.0. The ids of 0.2.0, which 0.4.0 ignored, now stop the load too.
- **Equal days.** Two days may have equal files, and `--duplicates skip` must not omit the second. So a load whose directory is still beside the new one is no rename, and a load stands for only one directory.
- **Cost.** A job that overwrites a directory, or deletes each loaded directory and then delivers an equal one, needs `--duplicates load`.
- **What remains.** A directory that shares neither its path, nor [its inode](moved-directory-with-changed-rows-loads-twice.md), nor a recorded file, nor most sampled rows with a load is new data: 256 characters cannot record every row. Ids of 0.4.0 record only the largest file.
- **Tests.** `ResumePlannerTest`. Three of its cases expected replaced files to load without an option, and now expect the stop.
- **The first fix** missed `month=1` becoming `month=01`, as a testing model showed in `renamed_partition_loads_twice.py`: an id has a hash of the values' text. The loader now also tries the values
  with and without leading zeros.
- **Another path and another largest file** at once shared nothing with the id. An id now also has the hashes of the four next largest files, between the name and the part that 0.4.0 parses, so that an older loader still recognizes the load.
  A shared file stops the load if it has rows and only one loaded directory had it. The directory's inode was rejected: an id must be equal on every machine that sees the files. Tests: `ResumePlannerTest`, `renamed_and_edited_directory_loads_twice.py`.
- **Its cost.** The second of two unrelated directories that share such a file needs `--duplicates load`, unless the first is in the command or still beside it.
- **Other spellings** loaded twice too, as a third model showed in `respelled_date_partition_loads_twice.py`. New ids hash the canonical text of each value; the path's own spelling still matches older ids.
  That text first changed with the column's type (`moved_partition_loads_twice_after_type_change.py`); it is now equal for dates and timestamps.
- **Another path, and every large file changed,** still loaded twice, as a model showed in `moved_directory_loads_twice_after_all_files_changed.py`. An id now also has the 7 smallest hashes among the first 1,024 rows of each file,
  and as many file hashes as fit. A directory with the majority of those rows stops the load, under the conditions for a shared file. Rows that repeat within a directory are not sampled, since unrelated days share them.
  The leading rows of a new directory are parsed twice, and an id grows by 58 characters, or up to its limit of 256.
- **A column that became text** changed the canonical text of `day=20240105`, so a moved partition loaded twice, and an unmoved one was refused (`moved_partition_loads_twice_after_change_to_text.py`).
  An id now also has the hash of the path's own spelling, if that is not canonical.
- **Ids that `cohash.batches` no longer lists** were recognized only if identical, which these additions prevent for the ids of 0.4.0. With a full list, the batch's exclusion now covers all versions, and a match stops the load.
  `ResumePlannerTest` checks the exclusion; no test has a cluster with 200,000 batches. Each such commit scans the retained ids.
- **A file that moved to another directory of the command** loaded twice while its original kept the largest file, as a testing model showed in `archived_file_loads_twice.py`. The original must now still have the shared file itself.
  That missed a file that the id does not record, and a file that moved into a loaded directory, under `--duplicates skip`. Added files are now checked too, and no new file loads
  while a directory of the command with the same tables has changed other than by added files. Such a command now stops before its earlier directories commit. Test: `ResumePlannerTest`.
- **Two loaded directories that were merged** ended `--duplicates skip` with an exception, since no single batch had all files (`merged_directories_fail_loader.py`). The loader now reports each file as skipped.
- **A second rename with an edit,** after `--duplicates skip` had loaded an added file, loaded twice (`twice_renamed_directory_loads_twice.py`). More hints stopped that script, but not a directory of 15 files:
  a file or row that two paths had had identified neither. Loads now count as one directory if the latest records the largest file of each. The rows of unrelated loads are compared separately,
  so that the concatenated files of two days stop the load too. Test: `ResumePlannerTest`. Cost: after unrelated directories with an equal largest file, another with that file needs `--duplicates load`,
  unless the latest of them is in the command or beside it.
