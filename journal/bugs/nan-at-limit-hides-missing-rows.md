# A NaN at the end of a LIMIT hid the missing rows

- **Found by** `CertainClaimTest`, on a data set that CI does not use.
- **Symptom.** `ORDER BY score DESC LIMIT 3` returned a NULL, a NaN and a number as `present`, with `_groups_possibly_missing = false`. Missing rows with NULL preceded them.
- **Cause.** A position in a descending order is the negated value, but NaN stays above every number. It then became the limit's threshold, which Java's `<=` never meets, so every unseen row was ruled out.
- **Fix.** NaN takes the position of infinity.
- **Test.** `BoundEdgeCaseTest.flagsRowsThatPrecedeANaN`, and such limits in `CertainClaimTest`.
- **Cost.** None measured.
