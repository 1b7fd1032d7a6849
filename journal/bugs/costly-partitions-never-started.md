# Intervals ignored costly partitions that never started

- **Found by** a model, from a label with 14 late partitions behind one that was late while running.
- **Symptom.** With 15 costly partitions of 1,000, of which those that started were cut off, a count covered 11% of 100 draws when half of the partitions started, and 51% when 80% did.
- **Cause.** The counted partitions are all cheap, and they were scaled to the late and unsampled ones, which are a mixture. Only the cut-off partitions had an allowance.
- **Fix.** Each cut-off partition also stands for the upper confidence limit of the costly ones among those that never started.
- **Test.** `CutOffPartitionTest`.
