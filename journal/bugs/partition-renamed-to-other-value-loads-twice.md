# A partition that is renamed to another value loads again (open)

- **Found by** a model that tested the operator's tools.
- **Symptom.** After the loaded `y=2024` is renamed to `y=2023`, the command loads its rows again with exit code 0, also with `--duplicates skip`. The same holds for `y=2024/m=1`.
- **Cause.** Every check for a moved directory, including that of the inode, ignores loads with other partition values (`Directory.mayHaveValuesOf` in `ResumePlanner`).
- **Attempt.** `mayHaveValuesOf` and `hasOtherPartitionValues` also accepted a load with the same inode and another path. The renamed partition then stopped the command.
  But `ResumePlannerTest.stopsAtARenamedDirectory` failed: its last assertion requires that a renamed directory with other values loads.
  That assertion contradicts any fix, so the fix needs a reviewed replacement of it, with a copy instead of the renamed directory.
  `stopsAtAMovedDirectoryWhoseTableGainedAPartitionColumn` also failed, since it expects the error about partition values.
- **Test.** `partition_renamed_to_other_value_loads_twice.py`, which is expected to fail.
