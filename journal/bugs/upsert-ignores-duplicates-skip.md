# A repeated upsert of an old directory reverted a later one

- **Found by** a model, testing independently.
- **Symptom.** `day-1` gained a file. `--upsert --duplicates skip` applied its old files again and skipped `day-2`, so a price went back from 20 to 10, with exit code 0.
- **Cause.** Under `--upsert`, `ResumePlanner` treated no file as loaded, because an upsert seemed harmless to repeat. It is so only if nothing followed it.
- **Fix.** `--duplicates skip` omits the loaded files of an upsert too. The same revert needed no option, and also came from an edited or a late directory. So `checkUpsertOrder` stops
  if a later directory of the command is skipped, or if a loaded file would be repeated after another command's directory.
- **Rejected.** Applying the later directories again would revert what SQL has changed since. Stopping at every change would break each job that overwrites one directory.
- **Cost.** Directories with disjoint keys, such as regions, stop too, since the ids do not show keys. They need `--duplicates load`.
- **Tests.** The script `upsert_ignores_duplicates_skip.py`, and `ResumePlannerTest`.
- **The first fix** counted only unchanged directories at their own path. A testing model reverted a moved one, and one that had gained a file. The check now plans every directory, and counts each
  that omits a file, so an upsert reads all its files before it sends the first. The scripts are `upsert_reverts_moved_directory.py` and `upsert_reverts_grown_directory.py`.
