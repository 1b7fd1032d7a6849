# Days that canceled the months of an interval gave false bounds

- **Found by** a model, reading [the fix for intervals of months](month-interval-bounds.md).
- **Symptom.** January 1 plus an uncertain choice of `0` or `1 month -29 days` had the hard bounds January 1 and 2, for a true January 3.
- **Cause.** Months were looked for in literals and in the estimate. Otherwise the margin grew with the encoded size, which here is one day.
- **Fix.** The bounds open wherever a value with months is merged with others: in `CASE` and functions, aggregates, windows, and the range of a broadcast.
- **Test.** Three queries of `BoundEdgeCaseTest`, and one shape of `CertainClaimTest`.
- **Cost.** A second-level aggregate or a window over computed intervals with months has open bounds.
