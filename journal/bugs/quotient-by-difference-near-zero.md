# A quotient by a difference near 0 was biased, and its closed intervals missed

- **Found by** a model, from the journal, and then by the sweep `assumptions`.
- **Symptom.** `1 / (a - b)` of two nearly equal means averaged 1.4 for a true −45 with 1% of the data. With 50%, its interval was open in 946 of 1,000 draws, and missed in all others.
- **Cause.** The interval closed as soon as the divisor exceeded its margin, which a divisor near 0 does only by an error. A divisor with a logarithm or a subtracted constant was not known to change its sign.
- **Fix.** Such a divisor must exceed two margins, and the quotient's margin grows by 1/(1 − 2m). The value is shown only if the divisor's standard error is under an eighth of it, which is the limit for small groups. A variance, which is positive, is exempt.
  A divisor that counts about one seen row falls under [the threshold of a lone total](lone-small-group-too-high.md).
- **Tests.** `GroupEstimatorTest.rarelyHasBoundsIfADivisorIsNearZero`, and `biased_values.sql` in the sweep.
- **Cost.** An elasticity or a ratio of changes is NULL until its divisor is known to ±25%, and open until it is known to ±50%.
