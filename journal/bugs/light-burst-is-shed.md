# A burst of light queries was answered from one partition

- **Found by** a model, testing a fix.
- **Symptom.** 60 queries of 10 ms, sent at once, came from 1 of 8 partitions in 354 of 360 answers. bb043029 answered all exactly, in under a second.
- **Cause.** Our [shedding of bursts](k3-burst.md) judged the completion rate after 1/32 of the timeout. Queries that share the cores all finish later than that, so the rate seemed to be 0.
- **Fix.** A burst is measured for longer the smaller it is, up to 1/8 of the timeout, since its smallest samples also need less time.
- **Tests.** `OverloadDetectorTest`. The script depends on timing; it got 360 exact answers in its one run after the fix.
- **Limit.** A burst of four times the limit is still judged after 1/32 of the timeout, and shedding is not undone if it then turns out to be cheap.
