# Nodes with host names refuse a restored majority while a coordinator is down

Open.

- **Found by** a model, retesting [the fix for one coordinator](node-with-host-name-refuses-restored-coordinator.md). 0.4.0 does not have it.
- **Symptom.** The nodes list `localhost`, and the coordinators `127.0.0.1`. All coordinators stop, and two restart without their file `coordinators`. The nodes refuse them until the third starts.
- **Cause.** A group without a known directory id must have every address that the node knows. A node learns that its own spelling belongs to the group only from a response at that address.
- **No fix was tried.** A node could store which of its addresses are other spellings. Undoing the directory ids would let [a copy take over nodes](clone-reuses-dropped-coordinator-address.md), which loses data.
- **Test.** `node_with_host_name_refuses_restored_majority.py`, which is expected to fail.
