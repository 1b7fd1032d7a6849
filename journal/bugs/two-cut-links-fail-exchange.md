# An exchange forgot the first cut link when it met the second

- **Found by** a model, testing independently.
- **Symptom.** With two links among seven nodes cut, 2 to 5 of 12 exact joins with a deadline of 20 s failed with `53000`, although five nodes
  with a replica of every partition reached each other.
- **Cause.** Each shuffle had its own `FailedLinks`, so the omission of an end of the second link could make both ends of the first required
  again. The greedy cover could do the same with both links known. Each such attempt cost the stream timeout of 8 s.
- **Fix.** `QueryShuffles` accumulates the links of the query, and falls back to the newest if there is no cover of all. The cover treats nodes
  that cannot spill as absent, and backtracks one level, which finds a complete cover whenever one exists with two replicas per partition.
- **Wrong guess.** That did not suffice: one of 60 simulated queries still took 22 s. Its aggregator was at one end of the second link, and
  waited 5 s for the other end, which had the last replica in the exchange. After a refusal by an omitted node, `CellAggregation` now reports a
  member as down after 0.9 s, and the coordinator polls it directly.
- **Test.** `ShuffleSimulationTest.twoCutLinksCostAtMostTwoReruns` (four of its six cases failed before, with up to six shuffles),
  `recoveredLinksDoNotPreventACoverOfNewerOnes` and `FailedLinksTest` (2,000 random cases against an exhaustive search).
- **Cost.** No format or protocol changes. The cover is computed twice per failed shuffle.
- **Still open.** `two_cut_links_fail_exchange.py` passed once (36 of 36 joins) and failed twice (3 and 2 of 12) after this change, on four
  shared cores. In the failed runs, the first scan of several of the 12 concurrent queries took 13 to 15 s instead of 8 s, which leaves no time
  for a second stream timeout. The cause is not confirmed. A producer blocks its thread in `SinkWriter.awaitResult` until its stream times out,
  so the producers of other queries may start their own timeouts only afterwards. Untried: to share failed links between the queries of a
  coordinator, or between the streams of a node.
- **Limit.** A link that carries no rows in one attempt is found only by a further one, so three links that are found one after another
  exceed 20 s. With three or more replicas per partition, the search can miss a complete cover.
