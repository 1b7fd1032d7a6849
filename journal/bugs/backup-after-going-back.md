# A backup lacks a table after the cluster was put back from a copy

**Found by** a model, testing independently.

**How it showed.** A table was dropped, a backup ran, the directories were put back, and a second backup reported "0 are new". Its restore had the table in the catalog, and `42P01` on every read.

**Cause.** A backup reused a whole partition of the previous one if the cluster id and the content id were equal. A drop changes the bytes, but not the content id.

**Fix.** No partition of an earlier backup is trusted. Every node exports its partitions, and reuses a piece only if its own bytes have that hash, which it already did for changed partitions. The comparison of cluster ids became unnecessary.

An existing backup of this kind restores whole if compaction had not yet removed the rows. Otherwise the restore fails and names the table id, instead of succeeding.

**Cost.** A further backup reads all replicas, where it used to read only the changed ones. It still writes only new runs. While a node is down, its partner also writes the unchanged partitions in full.

**Tests.** `RestoreTest`, `regressions/data-loss/backup_after_going_back.py`.
