# Slopes and spreads over epoch seconds were rounding errors

- **Found by** a model, as a tester.
- **Symptom.** Over one minute of events, `regr_slope(latency, extract(epoch FROM created))` showed -0.00003 for a true 1.0, and `stddev` averaged 1.5 times the truth.
- **Cause.** An estimate subtracts raw moments in doubles. The variance of 300 was below the rounding error of the squared mean, 3e18.
- **Fix.** A formula is only bounded where rounding may change one of its variances by 5%, also over a broadcast.
- **Test.** `NonlinearFormulaTest.showsNoBiasedEstimate`, `intervals/slope_over_epoch_seconds_too_low`.
- **Cost.** With 100 counted units, no estimate if the standard deviation is under 3e-7 of the mean: half an hour of epoch seconds. An estimate would need moments that the nodes center, which was not tried.
