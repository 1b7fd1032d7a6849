# `random()` below a correlated subquery gave every outer row the same numbers

- **Found by** a model, testing independently.
- **Symptom.** `LATERAL (SELECT ... FROM (SELECT ... ORDER BY random()) s WHERE s.id <> o.id LIMIT 1)` chose one row for nearly all outer rows, although the manual says that it is refused.
  Conversely, a recursive term could not read a `WITH` query with `random()`, which the manual recommends.
- **Cause.** The first check saw only the call's own query level. The second saw the whole plan, in which `WITH` queries are inlined.
- **Fix.** Both use one count of the calls that would have to run again. A `WITH` query and an uncorrelated subquery in an expression run once, as in PostgreSQL, so their calls do not count.
- **A regression** that a tester (a model) found: `EXISTS` over a view with `random()` was refused too. PostgreSQL joins that view, and so evaluates it once; it is accepted again.
- **Test.** The scenario `expressions_are_evaluated_once`.
