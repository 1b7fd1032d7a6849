# A copied cluster at the address of a dropped coordinator took over the nodes

- **Found by** a model that tested [the admission of coordinators](running-node-follows-cloned-coordinator.md).
- **Symptom.** After `DROP COORDINATOR 1`, a copy of coordinator 0's directory started at that address, with the same key. A table that was dropped in the copy was deleted from the original's nodes.
- **Cause.** Lists keep the entries of dropped coordinators, and a node trusted every listed address. It accepted polls from there, and also asked there for its assignment.
- **Fix.** Polls name the listed addresses that are outside the Raft group, and nodes store them. A node accepts a poll from such an address, or asks it for an assignment, only if the process there lists a member.
  A coordinator that is added later does.
- **Rejected.** Comparing the sender's id with the index of its address. A node's list may be partial, and a copy may have the dropped id.
- **Tests.** `clone_reuses_dropped_coordinator_address.py` failed without the fix. `DroppedCoordinatorAddressTest` covers the node's own requests, a restart and a re-added coordinator.
- **Cost.** One field in each poll and in the node's file `coordinators` (format 5), and one more request before a node asks a non-member for its assignment.

## Nodes that did not know of the drop

- **Symptom.** A node still followed the copy if it had missed the drop, had restarted with another list, or spelled the address differently than the coordinators. Reading the first fix showed these cases.
- **Cause.** An address was the only evidence, and it passes to another process.
- **Fix.** Each coordinator's file `coordinators` has a random id, which a copy loses with that file. Coordinators that list each other share their ids, and nodes store those of the polls that they admit.
  A node accepts a poll or asks for an assignment only if the process has a known id, or lists every member that the node knows.
- **Rejected.** Requiring a majority of the known addresses. It refuses lists with another spelling, and coordinators that moved while the node was down.
- **Tests.** `relisted_node_follows_clone.py` failed without the fix. `DirectoryIdAdmissionTest` has all three cases, and `CoordinatorIdentityTest` the sharing.
- **Cost.** One more request before a node first asks a coordinator on a connection. A field in each poll and in both files (format 5), and a message.
  A copied node whose list spells the copy's addresses differently refuses them until its own file is deleted.

## Open: the copy has every address that a node knows

`clone_has_every_known_address.py` fails. A node is down while its only coordinator is replaced, and then reaches only an earlier copy of that one, at the old address.
Its disk and its messages are the same as if that coordinator had never been replaced and had lost its file, or as if the node had been copied too. In both cases it must follow.
Refusing there would stop those clusters, and would still admit a copy that keeps the file. A new key for the copy, which the runbook requires, covers it.
