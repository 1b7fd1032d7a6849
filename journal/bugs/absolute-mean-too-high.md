# The absolute value of a mean near 0 was shown only where it was overestimated

- **Found by** a model, as a tester.
- **Symptom.** `abs(avg(x))` and `greatest(avg(x), 0)` were shown in 15% to 20% of the answers, at 2.3 times the true value on average.
- **Cause.** They were shown once the bounds decided the branch. A value near the step is one margin away from it only by an error.
- **Fix.** `abs`, `least` and `greatest` need two margins, as the base of a power does.
- **Tests.** `absolute_mean_too_high.py`, and cases of `NonlinearFormulaTest`.
- **Cost.** Values between one and two margins from the step have only bounds.
- **Not covered.** A `CASE` on an estimate still needs only one margin. Its bias was not measured.
