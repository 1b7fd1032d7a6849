# A rounding error could decide a dispute

- **Found by** a model, reading the code.
- **Symptom.** In a column whose large values cancel, the sum of an intact replica can differ widely from the recorded one. That counted as evidence against it, so it could be dropped for one with damaged text.
- **Cause.** The tolerance was relative to the sum, not to the values.
- **Fix.** `ReplicaDigest` subtracts `TableStatistics.getSumError` from each difference.
- **Cost.** Damage below that bound leaves the dispute undecided.
- **Test.** `ReplicaDigestTest`.
