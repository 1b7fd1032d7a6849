# A shed percentile had no estimate

- **Found by** a model, testing a fix.
- **Symptom.** In a burst of 70 medians over 60,000 rows, every answer is one `possibly_missing` row of NULLs. A count beside a distinct count is NULL too.
- **Cause.** Our [shedding of bursts](k3-burst.md). `QueryAlternatives.computeFromSmallestSample` prefers a sample of the groups, under a high load with 1/16 of the bytes.
  A histogram or a few hundred distinct values exceed that, and a group sample cannot estimate them.
- **Fix.** A query with a percentile never uses a group sample; its fallback is the whole query on the smallest sample.
  The count was NULL because the row with a group's totals was sampled like those with its values. `SampledRows.sampleValueSets` now selects whole groups by their keys,
  keeps their totals, and samples only the values of distinct counts.
- **Limit.** A result of over 4 MiB stays on the nodes, whose sample still mixes both kinds of rows. Its distinct counts are estimated, and the other aggregates are NULL.
- **Tests.** The script, and `SmallestSampleTest.everyAggregateHasAnEstimateAndCovers`.
