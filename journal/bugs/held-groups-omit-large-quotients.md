# The margins of held groups omitted the largest quotients

- **Found by** a model, reading the code, and then reproduced in one process.
- **Symptom.** Among 250,000 products, two of four rows each had a ratio 1,000 times the usual one. The sum of the squared ratios was 287.9, between 287.0 and 290.0, for a true 260.8.
- **Cause.** The range owners returned the groups with the largest totals beside the random sample. Those two products had small totals.
- **Fix.** They rank the groups by their formulas too.
- **Test.** `ConcentratedErrorTest.allowsForTheErrorOfTheLargestQuotient`.
- **Cost.** Such a sum now has only wide bounds, and open ones with a fifth of the data missing.
