# A `bpchar` without a length differs from PostgreSQL's

**This bug is open.**

- **Found by** a model, while fixing [created columns](created-case-column-rounds.md) and [`bpchar` constants](char-constant-drops-spaces.md); another compared it with PostgreSQL 15.
- **Symptom.** A column that `CREATE TABLE AS` makes from `max` of a `char(3)` refuses `'abcdef'` with 22001, and `SELECT 'a  '::bpchar` returns `a`. PostgreSQL stores the first, and keeps the spaces of the second.
- **Cause.** A `char` value is held without padding, which only its type's length restores. A computed column therefore keeps that length, and a constant without one has no padding.
- **No fix was tried.** It needs a representation in which each value has its own padding.
- **Workaround.** Cast the `max` to `text`, and write the constant as `text`.
- **Test.** `char_without_length_differs.py`, expected to fail.
