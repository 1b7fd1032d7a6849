# A restarted node forgot the coordinators that had been added

- **Found by** a model, testing independently.
- **Symptom.** After every original coordinator had been replaced, a node that restarted on a new port never registered.
- **Cause.** It kept the addresses that it had learned from polls only in memory.
- **Fix.** It stores them in the file `coordinators`, with its `--coordinators`. They are void if that list changes, so that a copy of the directory in another cluster does not register with the original's coordinators.
- **Test.** `restarted_node_forgets_added_coordinator.py`
- **Cost.** One small file, written once for each learned address.
- **A regression** that another model found: a node stored the address of any coordinator that polled it, including one of a copy with the same key, and later took that copy's metadata (`cloned_cluster_takes_over_nodes.py`).
  It now stores only the members that a known coordinator names. That [did not suffice](running-node-follows-cloned-coordinator.md).
