# `least` of many estimates had no simultaneous intervals

- **Found by** a model, testing independently.
- **Symptom.** `least` of 52 weekly totals covered 80%.
- **Cause.** It takes the least of 52 upper ends, each with its own error rate. The rate was divided only among the rows of one grouping.
- **Fix.** It is also divided among the operands of `least` and `greatest`, and among the branches of a union whose rows are compared.
- **Tests.** `least_of_estimates_undercovers`, and `SharedErrorRateTest`.
