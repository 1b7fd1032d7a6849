# An unfiltered variance had a wrong interval of nearly zero width

- **Found by** a model, testing independently.
- **Symptom.** About 1% of the samples of 50% gave an interval such as [790.432094801839, 790.432094802] for 822.07.
- **Cause.** The linearized interval was confined to that of interval arithmetic. Both are statistical, and only the second uses proven totals, so they can be disjoint.
- **Fix.** If the estimate is moved into the bounds of interval arithmetic, the linearized interval is extended by the same distance before it is confined.
- **Tests.** `variance_interval_collapses`.
- **Cost.** Only such intervals are wider. They may still miss, as any statistical interval may.
