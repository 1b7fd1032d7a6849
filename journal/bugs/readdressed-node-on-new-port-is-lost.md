# A node that restarted first with a new list was lost on its new port

- **Found by** a model that tested [the earlier fix](readdressed-nodes-refuse-coordinators.md).
- **Symptom.** Nodes without `--port` restarted with the new list before the coordinators did. No query was answered until those restarted.
- **Cause.** Such a node registers only at the new addresses, and relies on the polls from the previous ones, which went to its previous port.
- **Fix.** The node stores its port. From a change of its list until a listed coordinator polls, `--port 0` tries that port first.
- **Rejected.** Registering at the previous addresses. A copied node would then replace the original one.
- **Tests.** `readdressed_node_on_new_port_is_lost.py`, which failed for the tester without the fix, and `CoordinatorListChangeTest`.
- **Cost.** One field in the node's file `coordinators` (format 5), which each start on a new port writes.
- **Limit.** If another process has taken the port, the node logs a warning, and waits for the new addresses.
