# A Raft follower acknowledged entries that it never stored

- **Found by** a model, reading Ratis 3.3.0.
- **Symptom.** With a log sync stalled across an election, a follower replied `matchIndex=3` to the new leader, while its log ended at index 1 of the old term.
  The leader would commit entries that have one copy.
- **Cause.** `ServerImplUtils.NavigableIndices.append` takes an append for a repetition if one with the same first index is in progress, whatever its term and length,
  and returns that one's future. `TransportRpc` gave each call its own thread.
- **Fix.** A coordinator handles one Raft call at a time. That also makes the guards' checks atomic with the append. A call waits at most as long as its sender.
- **Rejected.** Turning off `append-entries.compose`. A repeated request would find its entries in the cache, get no future to wait for, and succeed before the sync, or after a failed one.
- **Ruled out.** A heartbeat's reply counts entries that are only cached, but `LogAppenderDefault.handleReply` ignores that index.
- **Test.** `RaftDurabilityTest`.
- **Cost.** A follower whose sync is stalled does not vote. It could not store the vote either.
