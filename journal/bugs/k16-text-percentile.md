# A percentile of text sent every distinct value

- **Found by** a model, from a limit that the journal recorded.
- **Symptom.** `percentile_disc` over many distinct texts got `53000` in 5 of 5 queries at 3 s, with every partition healthy.
- **Cause.** Only numbers and times were selected from histograms. For text, the nodes sent all distinct values to the coordinator.
- **Fix.** Text is selected in rounds of histograms too (commit 34c4363c).
- **Tests.** `PercentileSelectionTest`; the script depends on timing.
- **Limits.** An approximate text percentile has no bounds. Percentiles of arrays, and of groups per customer or order, still send their distinct values.
