# A loaded directory without rows stopped later loads

- **Found by** a model, testing independently.
- **Symptom.** After a day whose only file had just a header, each later day with such a file beside new rows was refused as a renamed copy. Release 0.4.0 loaded it.
- **Cause.** A load was identified by its largest file even if that had no rows. Only the check of single shared files exempted it.
- **Fix.** A largest file without rows identifies a load only together with all its other files, if these have rows. That also applies to the order of upserts.
  A directory without rows is no duplicate of another path.
- **Cost.** A moved and edited directory whose largest file has no rows is recognized only by its other files, rows or inode. An id of 0.4.0 has none of those.
- **The first fix** searched only proper subsets, so it missed an unchanged renamed directory, whose upsert then reverted newer rows. A testing model showed that in `renamed_upsert_with_empty_largest_file.py`.
- **Tests.** `ResumePlannerTest`, and `empty_day_stops_later_loads.py`.
