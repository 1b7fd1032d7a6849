# Grouping sets matched their keys inside lowered expressions

- **Found by** a model, comparing with PostgreSQL.
- **Symptom.** Beside the key `x = 0`, `nullif(x, 0)` was 0. `ROLLUP (mod(x, 2), x % 2)` had no subtotals, and `HAVING current_date IS NOT NULL` kept the total row.
- **Cause.** Keys were compared after binding, which turns different texts into equal expressions or literals.
- **Fix.** `GroupingKeyTags` marks each written use of a key's outermost operator, as parameters already were marked. An operation that the parser or binder only implies gets no mark. Equal constant keys are separated by their select item.
- **Comparison.** Of 1,500 random queries over 49 expressions, 26 then differed from PostgreSQL 15. Simple against searched `CASE`, and `IN` against `= ANY`, were corrected afterward.
  The others have two keys that PostgreSQL's own planner makes equal, such as `x` and an inlined `f(x)`; Cohash keeps them apart.
- **Cost.** `mod(x, 2)` in the select list no longer matches the key `x % 2`, as in PostgreSQL.
- **Test.** `grouping_sets_match_lowered_expressions`.
- **Two regressions** that another model found: tags separated spellings that PostgreSQL equates, such as `date(x)` and `x::date` (`grouping_sets_miss_equal_spellings`), and changed views of 0.4.0 (`upgrade_changes_view_with_grouping_sets`).
  Nothing in a view of an earlier format has a tag. [Equal spellings share one](grouping-sets-match-implied-operations.md).
