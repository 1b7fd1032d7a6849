# An emptied coordinator with an outdated list creates another cluster

- **Found by** a model, reading the code.
- **Symptom.** With an empty disk and a `--coordinators` list of only itself, a former member creates a cluster with a new id. That start cannot be told from a cluster's first.
- **Why it loses nothing.** The nodes keep their cluster's id and do not register with it. So it never places partitions, and refuses queries, loads, and changes of tables and roles with `57P03`.
  The other coordinators do not count it. The operator empties it again, and starts it with the right list.
- **Limit.** If enough new, empty nodes register with it, it becomes a working second cluster, which has none of the first one's tables.
- **Test.** `emptied_coordinator_lists_only_itself.py` does this while a node restarts and a batch commits. It passes without any change of the code.
