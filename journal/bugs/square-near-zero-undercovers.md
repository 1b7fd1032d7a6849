# The square of a mean near 0 covered 85%

- **Found by** a model, as a tester.
- **Symptom.** `avg(x) * avg(x)` and a squared t statistic covered 85% where the mean was 1.5 standard errors from 0.
- **Cause.** The margin was of the first order, and vanished with the derivative.
- **Fix.** For each product or power whose factors may have either sign, the interval adds the product of their margins. It does so on both sides: in a sum of squares the estimate is too high by the squared errors. The Σx·Σy of a covariance is exempt, because its second-order error cancels against that of n·Σxy.
- **Test.** `NonlinearFormulaTest.coversTheTruth`, `intervals/square_near_zero_undercovers`.
- **Cost.** Wider bounds for such products, and for R². A square whose base has the relative margin m is wider by m/2.
