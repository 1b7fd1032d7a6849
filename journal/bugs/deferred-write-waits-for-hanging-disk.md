# A large write waited without a limit for a node with a hanging disk

- **Found by** a model, retesting [the repetition of write jobs](concurrent-large-writes-exceed-memory.md), which caused it.
- **Symptom.** After one large write had been hedged away from the node, the role's next one was still running after 90 s, beside an idle replica.
- **Cause.** The canceled job was blocked in `fsync`, and kept the role's share for fragments, so the node deferred the next job. A deferral counted as neither a failure nor a stall, so the same node was chosen again.
- **Fix.** `WriteJobs` chooses the replica that has failed or deferred a partition least.
- **Rejected.** Ignoring canceled jobs in `WriteAdmission`: their fragments are still in the heap.
- **Test.** `deferred_write_waits_for_hanging_disk.py`.
