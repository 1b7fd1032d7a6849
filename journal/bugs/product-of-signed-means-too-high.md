# Other spellings of a square near 0 were shown far too high

- **Found by** a model, as a tester.
- **Symptom.** `avg(x) * sum(x)`, a squared t statistic, and `avg(x) * avg(x)` over a broadcast join averaged 200 to 500 times the truth.
- **Cause.** Only equal factors counted as a square, only in a formula without any difference, and over a broadcast only in `power`.
- **Fix.** The bias of every product of two signed factors is measured as their covariance, and hides the value at the ratio that applied to a lone square. Over a broadcast, both factors must be precise.
- **Test.** `NonlinearFormulaTest.showsNoBiasedEstimate`, `intervals/product_of_signed_means_too_high`.
- **Cost.** R² is such a square, so it now needs about 64q/R² rows instead of 20q/R².
