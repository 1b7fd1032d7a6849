# Concurrent queries made costly partitions look merely late

- **Found by** a model that reviewed 0ed68e3c, on real processes and a shared machine.
- **Symptom.** Three of 1,000 customers held nearly all rows that match a filter, and an anti-join made those rows costly. On 12 nodes with 100 partitions, 12 and then twice 40 clients repeated a sum for 9 s.
  The intervals covered 321 of 363 answers, against 300 of 306 at 50b6ba63. With one such customer, 20 nodes and 40 clients, they covered 88 of 160, and missed narrowly.
- **Cause.** A partition counted as cut off only after a step had used 1/32 of the round as CPU time. Queries that share a core each get less than that, so the costly partitions were treated as missing at random.
- **Fix.** The limit is 5 ms. The first workload then covered 364 of 365 answers, and the second 141 of 142. A costly step that gets less CPU time still counts as `late`. The effect on the widths in a surge was not measured.
- **Test.** `DispatchScenarioTest.reportsAStepWithASmallShareOfACoreAsCutOff`.
