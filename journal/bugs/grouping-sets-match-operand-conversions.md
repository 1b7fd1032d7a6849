# Grouping sets matched a key with the conversion of an operand

- **Found by** a model, retesting [the earlier fixes](grouping-sets-match-lowered-expressions.md).
- **Symptom.** Under `GROUPING SETS ((d), (d::timestamp))`, `d + interval '1 day'` was NULL in the rows of the set `(d)`, and had a value in the others. PostgreSQL has the reverse. So it was with `d < now()`, with a `real` beside another number, and with `(y, m) < (2024, 7)` beside the key `y < 2024`.
- **Cause.** PostgreSQL matches an implicit cast with an explicit one, so casts had no tag. But it has operators for these pairs of types, and so no cast, where Cohash converts an operand. It does not expand an ordering of rows either.
- **Fix.** `GroupingKeyTags` tags an operand for which PostgreSQL has such an operator, before it is converted. The comparisons of an ordering of rows are `Implied`.
- **Left as it is.** The operand of a list of several constants, or of `ANY` over a subquery or an array column, can still match such a cast.
- **Test.** `grouping_sets_match_operand_conversions.py`.
