# A partly cut-off node made an exchange give up its healthy peers in turn

- **Found by** a model, testing independently.
- **Symptom.** With one of eight nodes cut from three others, about every sixth exact join with a deadline of 20 s failed with `53000`.
- **Cause.** The first relay that reported missing rows counted as lost, although the fault could be its sender's. Each attempt cost the
  stream timeout of 8 s.
- **Fix.** A relay names the peers whose links have failed. The coordinator awaits all reports, for at most 1 s after the first, and the next
  shuffle omits a greedy vertex cover of those links that leaves each partition a replica (`FailedLinks`).
- **Test.** `ShuffleSimulationTest.partlyCutNodeCostsOneRerun` (four of its five cases failed before), `FailedLinksTest` and the script
  `partly_cut_node_outlasts_exchange.py`.
- **Cost.** Up to 1 s more before the rerun if another relay is slow to report. `CommitExchange.Response` has a new ignorable component.
- **Limit.** The first attempt of each query still takes 8 s. A link that carried no rows in it is found only by a further attempt.
