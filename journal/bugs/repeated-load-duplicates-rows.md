# Repeating `cohash load FILE` after a crash duplicated rows

- **Symptom.** A loader that was killed after it sent `COMMIT` left no trace of its random batch id. The repeated command loaded a table without a key twice.
- **Options.** An id from the file's content needs no state, but would skip a file that is loaded twice on purpose, which the manual allows. State beside the file fails on read-only exports.
- **Fix.** `PendingBatchId` syncs the id to the user's state directory before the upload, and deletes it after the outcome is printed.
  - The state's key has the cluster id (`cohash.identity`), not the URL: a repetition may use another coordinator, and a load of the same file into another cluster must not delete the state.
  - It has the tables' OIDs, because an id outlives its table.
  - Other bytes at the same path replace the state, so that a file which later changes back is loaded.
- **Limit.** A crash between the deletion and the exit looks like a success to the next command. Its output has then reported the commit.
  This loses no data, and no order of steps closes it. The last thing that a successful command stores precedes its exit, so a crash just after that leaves the same disks as a success,
  and a command that is repeated after a success must load again. The id is deleted only after the commit is printed and flushed. `--batch-id` has no such window, because it never loads again.
- **Tests.** `BatchLoaderTest.commitsFilesOnceIfTheCommandEndsBeforeItReportsTheCommit` and the two after it.
