# Running nodes followed the coordinator of a copied cluster

- **Found by** CI, where `cloned_cluster_takes_over_nodes.py` failed once on busy cores.
- **Symptom.** A table that was dropped in the copy was deleted from the original's nodes. The original then gave no exact answer, and `ACCEPT METADATA` failed with `55000`.
- **Cause.** The copy's log has the original nodes' addresses until its own nodes register. A node used any coordinator that polled it with its cluster id.
  [The earlier fix](restarted-node-forgets-added-coordinator.md) only kept that address off the disk, so the script passed only if the copy's nodes had registered before the original's restarted.
- **Reproduction.** Three copies of the script on two cores passed. With the copy's nodes started 40 s late, it failed with CI's message.
- **Fix.** `CoordinatorAdmission` refuses the poll of an unknown coordinator, unless one of these holds:
  - Its list has an address that the node knows. Lists keep the entries of dropped coordinators, so this covers every added one.
  - A known coordinator names it. This covers lists that spell an address differently.
  - No known coordinator responds, and the sender's file `coordinators` had a known address. This covers a changed address; the runbook deletes that file in a copy.
- **Tests.** `CoordinatorAdmissionTest`, `running_node_follows_cloned_coordinator.py`.
- **Cost.** One request to each known coordinator for a poll from an unrelated one. A field and a message of protocol 5.
  A node with an outdated list no longer finds coordinators that have all moved and then restarted again; the runbook restarts it with the new list.
- **Limit.** A copy that keeps the file and the key, and starts while the original's coordinators are down, equals a change of addresses.
