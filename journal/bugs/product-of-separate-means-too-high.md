# A product of separately estimated values near 0 was shown too high

- **Found by** a model, as a tester of the fix for products within one aggregation.
- **Symptom.** The product of two scalar subqueries, of a group's total and a window's, or of a mean and a median was shown 2 to 4 times too high.
- **Cause.** A product is biased by the covariance of its factors. That was measured only for the totals of one aggregation, and was otherwise taken for 0.
- **Fix.** Without a measured covariance, a projected product is only bounded where both factors are within two margins of 0, as the base of a power is.
- **Tests.** `product_of_separate_means_too_high.py`, and cases of `NonlinearFormulaTest`.
- **Cost.** A product of two separate positive totals is hidden too, if both have a lower bound under half of their estimate.
- **Not covered.** A product within a difference of two estimates is exempt, because a covariance subtracts one that is a small part of it. No bias was shown for that form, and none was looked for.
