# The square of a mean near 0 was mostly its squared error

- **Found by** a model, testing independently.
- **Symptom.** `power(avg(a - b), 2)` averaged 17 to 41 times the true value in samples of 50%.
- **Cause.** Only the syntax above the aggregates marked a value as signed.
- **Fix.** Each row is checked. A `power` above 1 has only bounds if its base is within two margins of 0. A square in a linearized formula gets the check of a divisor.
- **Tests.** `square_of_signed_mean_too_high`.
- **Cost.** The square of a positive total is NULL too if its lower bound is under half of its estimate. Still open: a product `x * x` in a formula that also subtracts a total is not checked, because every variance has one.
