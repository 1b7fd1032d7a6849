# A `bpchar` without a length differed from PostgreSQL's

- **Found by** a model, while fixing [created columns](created-case-column-rounds.md) and [`bpchar` constants](char-constant-drops-spaces.md); another compared it with PostgreSQL 15.
- **Symptom.** A column that `CREATE TABLE AS` made from `max` of a `char(3)` refused `'abcdef'` with 22001, and `SELECT 'a  '::bpchar` returned `a`. PostgreSQL stores the first, and keeps the spaces of the second.
- **Cause.** A `char` value is held without padding, which only its type's length restores.
- **Options.** If each value kept its spaces, every hash, sort, join and dictionary of the engine would have to ignore them, and a missed one would be a wrong count.
  Storing such a column as `text` would change its comparisons.
- **Fix.** Plans still compute without spaces. `DataType.PADDED_CHAR` keeps them in results and created columns, and `PaddingRestorer` carries them beside the trimmed value through projections, joins, sorts and `UNION ALL`.
- **Second fix.** A grouping, an aggregate, a window function and a scalar subquery run a second call over the padded text, which supplies only the length. The value always comes from the first, so a tie or an unseen group cannot change it.
  A `min` of the text would turn an approximate answer's key into an estimate, so a key uses `ANY_VALUE`. That listed an unseen group once per padding, until `GroupCandidates` grouped by the keys alone.
  The added call has a cost: in one sampled average of group counts, the interval was two to three times as wide as with the key cast to `text` (two runs).
- **Third fix.** An array has an array of padded texts beside it, and `ARRAY_PAD` takes only the spaces from that. A recursion stores padded values, and compares them trimmed. A subquery reads the text beside an outer variable.
  Two forms cannot derive the spaces, and fail with 0A000: a recursion that selects a computed `bpchar` of an outer query, and a `bpchar` that passes a LIMIT or window which a recursion may share.
- **Fourth fix.** A cast of such an array to text, also in `concat` and `format`, omitted the spaces. A comparison of 448 array queries with PostgreSQL 15 found these 15 and no other difference, apart from 31 refusals.
- **Tests.** `char_padding.test`, whose expected rows PostgreSQL wrote, and `char_without_length_differs.py`.
