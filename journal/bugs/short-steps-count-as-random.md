# A costly partition with little CPU time counted as missing at random

- **Found by** a model, reading the code after [the limit was lowered to 5 ms](costly-steps-reported-as-late.md).
- **Symptom.** A started partition that had used under 5 ms of CPU time was `late`, and got no allowance. So was a finished one whose result an aggregator still held, and a stalled one that a planned sample replaced was `down`. These were shown in the simulator, not on real processes.
- **Cause.** A threshold decided whether an absence may depend on the data. Under load, a costly step stays below any threshold.
- **Fix.** No CPU time is read. A partition is `late while running` if it started and its result did not arrive, wherever that result is. The one exception is a finished step that waits for a step of its worker which has run for longer than all earlier ones together. Without it, one costly customer would give a third of a node's partitions hard bounds.
- **Steps that never start** are missing at random, since their order is random and the scheduler reads only the costs of other steps. [An allowance](costly-partitions-never-started.md) already covers the costly ones among them.
- **Tests.** `CoreSchedulerTest.reportsAStepAsOverrunningFromItsStart` and `DispatchScenarioTest.reportsAFinishedPartitionWhoseResultDoesNotArriveAsCutOff`. They replace two tests of the threshold, one of which required the bug.
- **Cost.** On saturated hosts more partitions are `late while running`. Above 2% of the counted units they get hard bounds, which [an earlier measurement](../narrower-allowances.md#partitions-that-were-late-while-running) puts at ±79% instead of ±0.3% with 9% cut off. A surge was not measured again.
- **Later fix.** [A step that starts after its node's last report](step-after-last-report-counts-as-random.md).
