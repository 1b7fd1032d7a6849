# Nodes with a new address list refused the running coordinators

- **Found by** a model that tested [the admission of coordinators](running-node-follows-cloned-coordinator.md), of which this is a regression.
- **Symptom.** Every coordinator address changed, and the nodes restarted first. Each logged "Refused a poll" and stayed unusable, and writes failed with `40001`.
- **Cause.** A node knew only its new list. It stored no addresses unless it had learned further ones, and discarded those when its list changed.
- **Fix.** A node stores its list at startup, and keeps the previous addresses when the list changes. While no listed coordinator responds, it asks the previous ones whether a sender is in their group.
  It discards them at the first poll of a listed coordinator. It does not register at them by itself, so a copy of its directory stays away from the original cluster.
- **Tests.** `readdressed_nodes_refuse_coordinators.py` failed without the fix. `CoordinatorListChangeTest` covers repeated restarts and the refusals.
- **Cost.** One small synced file at a node's first start and after a change of its list. That file is new in format 5, and its record changed.
