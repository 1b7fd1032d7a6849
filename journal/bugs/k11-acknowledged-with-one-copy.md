# A batch was acknowledged after one of its two holders was destroyed

- **Found by** a model, from reading, and reproduced by another.
- **Symptom.** One of two nodes staged a batch and lost its disk. The other then staged it, and the client saw success.
- **Cause.** The commit refuses a holder only after the log has recorded its restart or repair.
- **Fix.** The last step before the acknowledgement, of a resend too, asks the holders and replicas which deltas they have (`CopyConfirmer`). If fewer than two have one, the
  command `AddHolders` names a reachable node, which fetches it. After 60 s without two copies the client gets 08007.
- **Rejected.** Asking before the commit passes the script, but leaves open the commit and the wait for the nodes, which takes up to minutes for a large batch.
- **Tests.** `LastCopyTest`, and the script `acknowledged_batch_has_one_copy.py`.
- **Cost.** One more round trip for each batch, answered from memory. A holder that pauses during a commit delays the acknowledgement by the timeouts of that request and of a poll, 3 s.
  `WithheldVersionTest` expected an acknowledgement while all nodes were paused; it now expects the version to be published in the same time, and the acknowledgement after they resume.

## What remains

A disk can be lost after its node has answered, while the acknowledgement is on its way. No protocol closes that: the coordinator receives the same messages as if the disk had been lost
just after the acknowledgement, and must acknowledge then. Both copies did exist after the commit. The interval lasts from a node's answer until the slowest needed answer, at most 2 s,
plus the reply to the client, and any pause of the coordinator meanwhile. Repair makes the second copy again as for any lost disk.
