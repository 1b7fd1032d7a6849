# A `bpchar` without a length differed from PostgreSQL's

- **Found by** a model, while fixing [created columns](created-case-column-rounds.md) and [`bpchar` constants](char-constant-drops-spaces.md); another compared it with PostgreSQL 15.
- **Symptom.** A column that `CREATE TABLE AS` made from `max` of a `char(3)` refused `'abcdef'` with 22001, and `SELECT 'a  '::bpchar` returned `a`. PostgreSQL stores the first, and keeps the spaces of the second.
- **Cause.** A `char` value is held without padding, which only its type's length restores.
- **Options.** If each value kept its spaces, every hash, sort, join and dictionary of the engine would have to ignore them, and a missed one would be a wrong count.
  Storing such a column as `text` would change its comparisons.
- **Fix.** Plans still compute without spaces. `DataType.PADDED_CHAR` keeps them in results and created columns, and `PaddingRestorer` carries them beside the trimmed value through projections, joins, sorts and `UNION ALL`.
- **Remaining difference.** The spaces are not carried through a grouping, an aggregate or window function, `VALUES` or a scalar subquery; docs/sql.md lists this. It now also applies to the created column, which had a length before.
  A `min` of the padded text would supply a group's spelling, but would turn the key of an approximate answer into an estimate.
- **Tests.** `char_padding.test`, whose expected rows PostgreSQL wrote, and `char_without_length_differs.py`.
