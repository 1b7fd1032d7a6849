# Estimates that cancel through a function or across subqueries were shown

- **Found by** a model, reading the code, and then by the sweep `assumptions`.
- **Symptom.** For two nearly equal means, `a - b - b * ln(a / b)` averaged 2,500 times its true value with 1% of the data. `a / b + b / a - 2` from four scalar subqueries averaged 460 times with 5%. The intervals held.
- **Cause.** The type check [multiplied sums out](expanded-square-too-high.md), and so knew only polynomials in one select list.
- **Fix.** Each type counts how often the value reads each aggregate. An error can cancel only if the aggregate is read twice, so a signed, nonlinear sum that repeats all of them is bounded. Aggregates of different subqueries are identified by their arguments, tables and conditions. This replaces the search for squares.
- **Rejected.** Equal definitions of grouped aggregates may be different groups, as in a self-join of months, so they count as repeated only from three uses on.
- **Test.** `biased_values.sql` in the sweep, and the earlier cases of `FewContributorsTest`.
- **Cost.** `a * a - b * b` and the square of a logarithm are NULL unless their bounds are within 5%, although their errors need not cancel.
