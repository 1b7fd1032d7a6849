# A refill repeated for as long as batches committed

- **Found by** a model, testing independently.
- **Symptom.** A node with an empty disk copied a partition of 300 MB five times, and never became current.
- **Cause.** The coordinators guessed whether a copy was in progress, and protected at most 1,024 batches, or 32 while another replica was down. The later deltas were released or joined the backlog, so the finished copy matched none.
- **Fix.** A node reports the load version of each copy, from its first piece until the replica is current. The leader keeps the later deltas pending, also for a minute after the node's last report.
- **Three more ways to repeat a copy.** A pass that began during a copy forgot that the partition was copied. A truncated assignment omitted the content of the finished copy. And a fetch took a delta that had been applied and
  released meanwhile for one that no node has; `RefillTest` found that one.
- **Rejected.** Replaying the backlog after the copy. A node that is no holder must fetch the entries again whenever the backlog grows, and three running replicas release their deltas without any backlog.
- **Tests.** `RefillTest`, and the script `refill_repeats_while_third_replica_is_down.py`.
- **Cost.** The coordinators keep one record for each batch during each copy. Above 200,000 records the protection ends, so that loads continue, and a copy can then repeat.
