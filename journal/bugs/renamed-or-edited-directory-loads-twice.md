# A renamed directory, or one whose largest file changed, was loaded twice

- **Found by** a model that reviewed the recorded limits.
- **Symptom.** After a row was appended to a directory's only file, or after `day-1` became `day-1.done`, the repeated command stored every row again, with exit code 0.
- **Causes.** A loaded path without its largest file counted as new data. Both fingerprints of an id include the directory's name.
- **Fix.** Any change at a loaded path other than added files stops the load. For a rename, the loader finds ids by their hash of the largest file, and computes the fingerprint
  with the name in that id. The ids are unchanged, so this works for the loads of 0.3.0 and 0.4.0. The ids of 0.2.0, which 0.4.0 ignored, now stop the load too.
- **Equal days.** Two days may have equal files, and `--duplicates skip` must not omit the second. So a load whose directory is still beside the new one is no rename, and a load stands for only one directory.
- **Cost.** A job that overwrites a directory, or deletes each loaded directory and then delivers an equal one, needs `--duplicates load`.
- **What remains.** A directory that shares neither its path nor one of its five largest files with a load is new data: nothing connects them. Ids of 0.4.0 record only the largest file.
- **Tests.** `ResumePlannerTest`. Three of its cases expected replaced files to load without an option, and now expect the stop.
- **The first fix** missed `month=1` becoming `month=01`, as a testing model showed in `renamed_partition_loads_twice.py`: an id has a hash of the values' text. The loader now also tries the values
  with and without leading zeros.
- **Another path and another largest file** at once shared nothing with the id. An id now also has the hashes of the four next largest files, between the name and the part that 0.4.0 parses, so that an older loader still recognizes the load.
  A shared file stops the load if it has rows and only one loaded directory had it. The directory's inode was rejected: an id must be equal on every machine that sees the files. Tests: `ResumePlannerTest`, `renamed_and_edited_directory_loads_twice.py`.
- **Its cost.** The second of two unrelated directories that share such a file needs `--duplicates load`, unless the first is in the command or still beside it.
- **Other spellings** loaded twice too, as a third model showed in `respelled_date_partition_loads_twice.py`. New ids hash the canonical text of each value; the path's own spelling still matches older ids.
  That text first changed with the column's type (`moved_partition_loads_twice_after_type_change.py`); it is now equal for dates and timestamps. A moved partition with an unusual spelling is still new after its column became text.
