# A square of a difference was shown if it was multiplied out

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** `a * a - 2 * a * b + b * b` of two nearly equal means was mostly squared sampling error, inside valid bounds.
- **Cause.** The type check recognized only a repeated factor.
- **Fix.** It now multiplies sums out, and looks for a term whose square is the product of two terms of the opposite sign. That also finds `a / b + b / a - 2`, and a square around a constant.
- **What failed.** I first computed each formula's second-order bias from the covariances of its totals. That saw only formulas in the grouping's own select list, and so not the reported one.
- **Test.** `intervals/expanded_square_too_high` and `FewContributorsTest`.
- **Cost.** A polynomial with that pattern is bounded even where its terms do not cancel. Terms that cancel through another function, such as a logarithm, or across several subqueries' select lists, were still shown, until [a count of uses](cancelling-formula-is-shown.md) replaced this check.
