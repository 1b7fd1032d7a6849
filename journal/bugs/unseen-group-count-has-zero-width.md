# The count of an unseen group had a wrong zero width

- **Found by** a model, testing independently.
- **Symptom.** Groups of two rows were `possibly_missing` with the bounds 1 to 1.
- **Cause.** The proven lower bound of 1 met a statistical upper bound, which ignores two missing rows as too rare.
- **Fix.** The upper bound is at least 2, unless the manifest allows only one missing row.
- **Test.** `unseen_group_count_has_zero_width`.
