# A step that started after its node's last report counted as missing at random

- **Found by** a model, while fixing [short steps](short-steps-count-as-random.md).
- **Symptom.** In two simulated runs that differ only in the cost of one partition, the cheap one was counted, and the costly one was `late` and got no allowance.
  The window was some milliseconds at the deadline, and about 70 ms in a round that ended early. It was not shown on real processes.
- **Cause.** A report is sent early when all steps have finished, and otherwise after up to 100 ms, on each of two levels. The coordinator thus heard of a cheap step sooner than of a costly one, and classified by the last report.
- **Fix.** An incomplete round asks for [final reports](../../docs/internals/dispatch.md#the-deadline), whose time does not depend on the data. A partition whose final report does not arrive is `late while running`.
  A peer that was already silent is not asked, so a paused node neither delays the answer nor widens it. `Poll` has a new component in protocol 5.
- **Rejected.** Counting every queued partition of a responsive node as cut off would give each overloaded answer hard bounds. A report at the start of each step would multiply the messages.
- **What failed.** Nodes resumed their queues at the round's end, in case the query lacked its minimum, so the final reports showed up to 32 of 800 partitions as started and `OverloadTest` failed. They now resume 1/32 of the round later.
  A repeated round that started after its end received results from slow holders in its final reports, which failed `MassRestartTest`. It now ends at once.
- **Tests.** `FinalReportTest`; three of its six cases fail without the fix.
- **Cost.** An incomplete round takes one more round trip through the tree, and up to 1/32 of the timeout if a peer falls silent just then. On saturated hosts more partitions are `late while running`. A surge was not measured again.
- **Later fix.** [Steps that a failure or a replacement interrupts](interrupted-step-counts-as-random.md).
