# Large plans still filled a coordinator's heap

- **Found by** a model, which ran `large_plans_end_coordinator` on release 0.5.0. The coordinator exited in one of two runs.
- **Cause.** [The first fix](large-plans-end-coordinator.md) charged a fragment only after it was encoded. The heap still filled in each of three further runs, none of which ended the process: `HeapGuard` failed queries that had "reserved 0 bytes". An allocation outside a query then ends the process if it happens to be the one that fails. Three things were not charged:
  1. The folded constants, 14 MB a query, from planning until the answer.
  2. The encoding. A fragment holds its plan up to three times, 42 MB here, and `WireWriter` doubled its buffer and then copied it. One message could take four times its size.
  3. The write queues: 64 MiB and one more message for each peer, which outlive their queries.
- **Wrong guess.** The memory retries were suspected. They are unchanged, and no allocation fails any more.
- **Fix.** A statement has an account for its folded constants. `WireWriter` keeps pieces, copies once, and charges both to its query. `BufferBudget` bounds the write queues and incomplete inbound frames of all connections, and with them Netty's direct memory.
- **Result.** On 3 shared cores with a heap of 1 GiB, one run each: with 16 clients and with 64, no allocation failed and `HeapGuard` never acted. 10 of 64 and 32 of 384 queries were answered; the first two runs before the fix answered none.
  With 48 clients that start at once, `HeapGuard` still acted once or twice, and no allocation failed. The live heap was 620 to 800 MB, about the pool with its excess plus the write queues. The queues' share was then halved, which was not measured again.
  The three changes were not measured separately.
- **Rejected.** Not folding large constants: 10,000 small ones fill the heap too. One total for all queues, without a preference for short ones: two paused peers would block all others until their connections close.
- **Tests.** `HeavyQueryTest.chargesLargePlansBeforeTheHeapFills` requires that single oversized plans never fill the heap. Its first form, with 48 clients, depended on timing, like the script. Also `WireCodecTest` and `BufferBudgetTest`.
- **What remains.** The objects of a plan, other than its folded constants, are not charged. A coordinator's copy of a message to a node is charged only while its round runs.
