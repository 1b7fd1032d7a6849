# An upsert of a grown directory reverted the rows of a later command

- **Found by** a model that tested the first fix of [upsert-ignores-duplicates-skip](upsert-ignores-duplicates-skip.md).
- **Symptom.** A corrected price went back to its old value, with exit code 0, when an older directory gained a file and was upserted again.
- **Causes.** The order check compared with the directory's last load, which may have applied only added files. It ignored loads from another path, and excused every directory of the same command.
- **Fix.** It compares with the first load of the repeated file, at any path that is gone. A directory of the command is excused only if it follows, or was also first loaded earlier.
- **Cost.** After one such stop, each further change of that directory needs `--duplicates`. An id does not say which files its load applied.
- **Tests.** `upsert_reverts_after_duplicates_skip`, `upsert_reverts_moved_and_grown_directory`, `upsert_reverts_earlier_named_directory`.
- **A retest** by another model found two more: an earlier directory that was reloaded alone (`upsert_reverts_reloaded_earlier_directory`), and a renamed and edited one (`upsert_reverts_renamed_and_edited_directory`). Both now stop.
