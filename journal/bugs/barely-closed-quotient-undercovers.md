# A quotient whose bounds barely closed always missed

- **Found by** the sweep `assumptions` with seed 31.
- **Symptom.** With 99.5% of the data, `1 / (avg(amount) - 20)` had closed bounds in 6 of 1,000 draws, and all 6 missed.
- **Cause.** Interval arithmetic opened the quotient unless the divisor exceeded two margins, but then used only one. A true divisor under one margin gets there only by an error of more than one.
- **Fix.** The margin toward 0 is m/(1 − m), which reaches 0 exactly where the bounds open. Linearized formulas already did that.
- **Test.** `CoverageSweepTest.coversAQuotientWhoseBoundsBarelyClose`.
- **Cost.** Wider bounds of a quotient whose signed divisor is known only to between ±25% and ±50%.
