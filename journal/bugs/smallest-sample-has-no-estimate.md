# A shed percentile or distinct count has no estimate (open)

- **Found by** a model, testing a fix.
- **Symptom.** In a burst of 70 medians over 60,000 rows, every answer is one `possibly_missing` row of NULLs. A count beside a distinct count is NULL too.
- **Cause.** Our [shedding of bursts](k3-burst.md). `QueryAlternatives.computeFromSmallestSample` prefers a sample of the groups, under a high load with 1/16 of the bytes.
  A histogram or a few hundred distinct values exceed that, and a group sample cannot estimate them.
- **Why it is open.** Not attempted. The shedding stays, because the answer is labeled, and larger bursts were refused without it.
- **Test.** The script, which is expected to fail.
