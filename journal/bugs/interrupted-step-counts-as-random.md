# A step that a failure or a replacement interrupted counted as missing at random

- **Found by** a model, while adding [final reports](step-after-last-report-counts-as-random.md). It was shown in the simulator.
- **Symptom.** A costly partition was `down` or `late`, and got no allowance, in three cases: its last replica failed or restarted while it ran; its step silenced both replicas before they reported it; or it started in the 200 ms before a planned sample replaced it.
- **Cause.** `down` took precedence over a reported start, and the next report erased that start. A silent node's last report was taken for its current state. A sample decided its replacements by reports that arrive sooner for cheap steps.
- **Fix.** An attempt retains the partitions that had started when they became unavailable or their peer restarted. An aggregator reports a partition as started if no replica responds, and one that it asked had reported in this round.
  A sample gets final reports before it replaces a stalled or late partition, and then resumes polling. No message or stored format changes.
- **Tests.** `InterruptedStepTest`; five of its eight cases fail without the fix. The other three show that an outage from before the query, the failure of one replica and a partition that never starts get no allowance.
- **Cost.** A query that is running when the last replica of some partitions fails has them `late while running`, so above 2% of the counted units it gets hard bounds. Later queries are unaffected.
  A replacement takes one more round trip through the tree, and up to 1/32 of the timeout if a peer falls silent just then. Neither was measured on real processes.
- **What remains.** A step may silence its last replica before that node has sent any report of the round, or while it is the aggregator. The partition then counts as `down`, as it does for every later query while those nodes stay silent.
  `silencing_step_counts_as_random.py` shows the effect, and fails.
- **Why it remains.** The requester then receives the same messages as if the nodes had been paused before the query, so one rule decides both cases. Treating both as cut off gives hard bounds to every outage of over 2%.
  They would differ only if each node waited, before its first step, until the coordinator had its acknowledgment. That adds a round trip through the tree to every query, and does not help the later queries.
