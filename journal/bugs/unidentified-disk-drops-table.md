# Another cluster's disk without `identity` destroyed a table

- **Found by** a model, testing independently.
- **Symptom.** The node joined and was reported current. After its partner was refilled from it, every read of one table failed with `42P01`.
- **Cause.** A directory without a valid `identity` counted as new, but kept its ids of dropped tables, and each copy of a partition passed them on. Its replicas could also be chosen as the survivors of a `DISCARD`.
- **Fix.** Before it writes a new identity, a node compares the disk with its assignment. Unless a replica has a content id of this cluster, and no live table is marked as dropped, it forgets the marks and quarantines every replica.
- **Rejected.** Releasing the marks of live tables in every pass: an imported replica may come from a peer that has seen a later `DROP`. Refusing to start: a damaged `identity` beside intact replicas would need an operator.
- **Cost.** A disk of this cluster that has lost its identity and is outdated in every partition looks foreign too, so a `DISCARD` does not use it.
- **Test.** The script `unidentified_disk_drops_table.py`; `ReplicationServiceTest`.
