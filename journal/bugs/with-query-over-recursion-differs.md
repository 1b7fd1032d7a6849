# Two references to a `WITH` query over a recursion read different rows

- **Found by** a model, testing independently.
- **Symptom.** The 100 deepest rows of a recursive view, joined with themselves, gave 0 to 39 rows. Floating-point sums over the view differed too.
- **Cause.** Each reference runs the recursion again, and gets its rows as constants, in the order in which they arrived. The planner assumes that constants have a fixed order.
- **Fix.** The rows of each iteration that reads a table are sorted. Their set was already fixed, because those plans break ties and add exactly.
  A system view is now also read once for each statement, instead of once for each reference.
- **Rejected.** Caching the result by syntax node. A recursion inside a recursive term must run again for each iteration, so the key would need the iteration,
  and a `WITH` query that both the term and the main query read would then still differ.
- **Tests.** `with_query_over_recursion_differs`, the scenario `expressions_are_evaluated_once`, and `RandomTieTest`.
- **A regression** that another model found: that sort replaced the `ORDER BY` of the first term (`recursion_discards_order_of_seed`). The planner's `TieBreaker` now orders those rows instead, by their own keys first.
- **Cost.** A sort of at most 100,000 rows. Not measured.
