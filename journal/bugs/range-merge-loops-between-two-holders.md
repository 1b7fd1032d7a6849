# A range merge asked the same two holders until the deadline

- **Found by** a model, testing independently.
- **Symptom.** With the link between the only two holders of a large grouping cut, an exact query got `53000` after 20 s, although other replicas were healthy.
- **Cause.** Giving up a holder took two reporters, and only holders merge, so each had one possible reporter.
  The same loop arose with any number of holders if there was one range: a merger that reached no other node reported all of them, and so remained the only trusted merger.
- **Fix.** After four failed attempts of a range, `RangeDispatch` gives up the end of the link that has more failed links in this query, or else the reported one. Its partitions are requested from other replicas.
- **Rejected.** A merger that holds no result would need the query's lease and its replicated tables, and a cluster of two nodes has none.
- **Tests.** `RangeMergeSimulationTest.cutLinksOfOneHolderCostOnlyTime`, and the script `range_merge_loops_between_two_holders.py`.
- **Cost.** With one cut link, either end may be given up, and its partitions are computed twice. The query still waits for a third of its time, at most 5 s, before the first report.
