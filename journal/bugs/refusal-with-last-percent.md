# Refusals with 1.1% of the partitions left, and after a total restart (not reproduced)

- **Found by** runs of release 0.1.0 on many machines: [2 of 252 queries](../performance-of-0.1.0.md), and [3 queries 19 s after a restart](../machine-faults.md).
- **Cause.** In the first case, one machine did not finish 40 partitions by the deadline, so fewer than 1% responded. That of the second is unknown.
- **What was tried.** In a simulation of 400 nodes with exactly 1% of the partitions left, all 30 queries included all of those.
  In one total restart of 6 nodes on one machine, no query failed with `53000`, before or in the 25 s after the first answer. Neither has the scale of the original runs.
- **Test.** `LostMachinesTest.everyQueryIncludesTheLastPercentOfThePartitions`, which passes.
