# Any role reads a purged row by pinning an earlier version

**Found by** a model, testing independently.

**Cause.** The coordinators keep the last 64 manifests in memory, and a manifest has the root rows of split keys, from which the planner answers without a node. A purge cleared the nodes and the logs, but not those. For other rows the pin was accepted too, and the query reported healthy partitions as down.

**Fix.** The request for a snapshot, which a purge already sends to every coordinator, also removes the earlier manifests. No log entry is needed: after a restart a coordinator has only the versions since its snapshot, which is later.

The report also suspected that a purge leaves the `corrupt-*` directories. By reading, `ReplicaSet.purgeOldVersions` deletes them; the manual now says so.

**Test.** `regressions/crashes/purged_row_is_readable.py`.
