# A slow holder made a large grouping fail

- **Found by** the independent check; a model, testing independently, wrote the script.
- **Symptom.** With one slow node of four, up to 3 of 16 groupings of a million groups failed at a deadline of 1.5 s.
- **Cause.** A range merge has no partial result. The [group sample](../fallback-answer.md) needs no node, but it travels through the aggregator, which may be the slow node. It also started only at 3/4 of the timeout,
  so a refusal after an earlier loss of a holder had no fallback.
- **Fix.** The [backup sample](k8-sample-on-slow-node.md) bypasses the aggregator. The group sample starts at 1/2, or at the refusal; see [the final plan](k2-final-plan-many-groups.md).
- **Tests.** `SlowNodeTest`, `MassRestartTest`, `PlanThreadsTest`, and the script `range_merge_on_slow_node_is_refused.py`. The script also passed once before the fix, so the causes are by reading and simulation.
- **Cost.** Those of the two linked fixes.
