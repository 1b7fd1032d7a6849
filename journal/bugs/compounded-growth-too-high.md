# An exponential or a high power of an estimate was shown too high

- **Found by** a model, as a tester.
- **Symptom.** With a sample of 20%, `power(1 + avg(growth), 52)`, `exp(52 * avg(growth))` and `power(2, 78 * avg(growth))` averaged 1.5 to 1.6 times the true value. The intervals covered.
- **Cause.** Such a formula is too high by half the variance of its logarithm. Only a base near 0 was tested.
- **Fix.** An `exp`, or a `power` whose exponent is estimated or outside −1 to 2, is only bounded where that bias exceeds 5%. A linearized formula measures the variance. Any other infers it from the ratio of its bounds.
- **Tests.** `compounded_growth_too_high.py`, and cases of `NonlinearFormulaTest` for both paths and for estimates that must stay.
- **Cost.** Bounds overstate the variance, so some sound estimates whose bounds differ by a factor of over 3.5 are hidden too.
