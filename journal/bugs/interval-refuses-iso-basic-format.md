# Intervals in ISO 8601's basic or mixed formats were refused

- **Found by** a model, retesting [an earlier fix](interval-refuses-detached-sign.md).
- **Symptom.** `P00010203T040506`, `P1Y2MT3:4`, `P1-2T3H`, `P1`, `PT1`, `P1-2-3T` and `1- 2 days` got `22007`. PostgreSQL 15 reads them all.
- **Cause.** The earlier fix assumed that the date and the time have the same format, and knew only two of the three.
- **Fix.** One pattern in `IntervalText` chooses the format of each half. The months of SQL's `year-month` are optional.
- **Left as it is.** The basic format with a sign or a fraction, and designators out of order, get `22007`. ISO 8601 has neither the sign nor that order.
- **Test.** The scenario `interval_literals`, which failed without the fix.
