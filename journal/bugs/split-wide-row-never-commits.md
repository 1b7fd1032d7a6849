# The orders of a customer with a long text could never be loaded

- **Found by** a model, testing independently.
- **Symptom.** With 4,000 partitions, a batch that split a key whose root row has 1,000,000 characters failed with XX000.
- **Cause.** The 3,999 copies of the root row formed one page, whose text overflowed an array.
- **Fix.** A key is not split if its copies would exceed 256 MiB. The copies of a split row that an update makes wide are written in pages.
- **Test.** The script `split_wide_row_never_commits.py`.
- **Cost.** Such a key stays in one partition, so intervals are wider while that partition is missing.
