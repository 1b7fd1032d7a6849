# The largest file of a partition loaded twice after it moved to an earlier one

- **Found by** a model, testing an earlier fix.
- **Symptom.** The file moved from the loaded `day=2` to `day=1`. The repeated command committed `day=1`, and only then stopped at `day=2`.
- **Cause.** The check for changed directories exempted a load whose largest file was in the new directory, as already compared. But no comparison applies to other partition values.
- **Fix.** A load is exempt only if the new directory may have its partition values, and omits that file as loaded.
- **Cost.** None.
- **Test.** `file_moved_between_partitions_loads_twice.py`.
