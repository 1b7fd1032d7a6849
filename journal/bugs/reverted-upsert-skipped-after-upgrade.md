# An upsert that changes back to the content of an earlier release is skipped

- **Found by** a model, testing independently.
- **Symptom.** As in [the fixed case](reverted-upsert-directory-is-skipped.md), if release 0.2.0 loaded the first content.
- **Cause,** by reading. `ResumePlanner.planBatch` returns the earlier release's id before it checks for a later load.
- **Fix.** With `--upsert`, that id no longer counts once the directory was loaded again. Later the ids of 0.2.0 were deleted from the planner altogether; the changelog has the upgrade step.
- **Test.** `reverted_upsert_skipped_after_upgrade.py`.
