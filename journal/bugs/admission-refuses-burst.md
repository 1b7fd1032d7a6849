# Admission refused a burst that fitted into its deadline

**This bug is open** for the default deadline.

- **Found by** a model, reading the code for a known issue that had no test.
- **Symptom.** Of 1,600 simultaneous self-joins with a deadline of 5 min, 298 got `53000` at once. The other 1,302 were answered within a minute.
- **Cause.** `AdmissionRule` admitted 1,200 queries whatever their timeouts. Past that it compared the backlog with the recent answers, of which an idle coordinator has none.
- **Fix.** A query with a timeout of over 3 s uses proportionally less of the burst and the rate. From 5 s on, the burst covers all 2,000 sessions of a coordinator. All 1,600 were then answered, on 2 cores.
- **Tests.** `WaveSchedulerTest.admitsALargerBurstWithALongerTimeout`, and the control of `admission_refuses_burst.py`.
- **Cost.** In a lasting overload of queries with long deadlines, more of them wait, and the excess is refused at its deadline instead of at once.
- **What remains.** Under the default deadline the script had 127 queries refused at once, and the 1,473 admitted ones failed too, on 2 cores. Admitting the others cannot help there: [the burst exceeds the cores](burst-exceeds-sample-capacity.md).
  A coordinator that could answer over 1,200 queries in 3 s can still refuse some of a sudden burst needlessly. That was not measured.
