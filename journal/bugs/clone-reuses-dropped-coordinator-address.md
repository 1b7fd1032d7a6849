# A copied cluster at the address of a dropped coordinator took over the nodes

- **Found by** a model that tested [the admission of coordinators](running-node-follows-cloned-coordinator.md).
- **Symptom.** After `DROP COORDINATOR 1`, a copy of coordinator 0's directory started at that address, with the same key. A table that was dropped in the copy was deleted from the original's nodes.
- **Cause.** Lists keep the entries of dropped coordinators, and a node trusted every listed address. It accepted polls from there, and also asked there for its assignment.
- **Fix.** Polls name the listed addresses that are outside the Raft group, and nodes store them. A node accepts a poll from such an address, or asks it for an assignment, only if the process there lists a member.
  A coordinator that is added later does.
- **Rejected.** Comparing the sender's id with the index of its address. A node's list may be partial, and a copy may have the dropped id.
- **Tests.** `clone_reuses_dropped_coordinator_address.py` failed without the fix. `DroppedCoordinatorAddressTest` covers the node's own requests, a restart and a re-added coordinator.
- **Cost.** One field in each poll and in the node's file `coordinators` (format 5), and one more request before a node asks a non-member for its assignment.
- **Limit.** A node still trusts the address until a member has polled it after the drop, or after a change of the node's list. It also asks there if its list spells the address differently than the coordinators do.
  A new key for the copy, which the runbook requires, covers these.
