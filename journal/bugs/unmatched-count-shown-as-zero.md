# A count of unmatched rows was shown as 0

- **Found by** a model, testing a fix.
- **Symptom.** At 1%, `count(*) ... WHERE NOT EXISTS` against a table that is not colocated is `0 [0, 10001]` and `present`, for a true 5,000. P5 forbids that 0.
- **Cause.** Our [fix of its overestimate](unmatched-rows-estimate-too-high.md) gives weight 0 to each row whose key is in no counted unit. `Reduction.completeValue` decides whether
  a row was seen without that weight, so a total of only such rows is not marked as unseen.
- **Fix.** For a count or a sum, an uncertain row of weight 0 does not count as seen, so the estimate is NULL.
- **Test.** The script.
