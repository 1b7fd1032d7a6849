# Overlapping commands loaded the old files of a growing directory twice

- **Found by** a model that followed a tester's lead about batch ids from a coordinator without a quorum.
- **Symptom.** A command was still committing a directory when it gained a file, and a second command began. Both exited with 0, and the first file was stored twice.
- **Cause.** The second command planned from ids that lacked the first commit, as they also do on a lagging coordinator. Its `cohash.batch_exclusion` named only equal files at other paths.
- **Fix.** The exclusion also names any later load from the directory's own path. The command then plans again, and stops or follows `--duplicates`.
- **Cost.** `BatchExclusion` has a further field in the log, which is null in older entries.
- **Test.** The script `growing_directory_loads_twice_concurrently.py`.
