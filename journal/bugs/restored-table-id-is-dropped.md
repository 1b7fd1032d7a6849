# A restored cluster discards the rows of its next new table

**Found by** a model, testing independently.

**How it showed.** A staging table was created and dropped while a backup waited for a paused node. After the restore, a new table's `COPY` was acknowledged, and every read of it failed with `42P01`.

**Cause.** An export names the tables that its node has dropped, so that a peer never reads their missing rows as absent. A restore adopted those ids too, although they belong to the future of another history, and then assigned them again.

**Fix.** A restore takes from an export only the ids that its own catalog says are dropped (`PartitionImport.finishRestore`). The fix is on the reading side, so it also holds for existing backups. A cluster that was already restored forgets such ids in its first pass, unless it has assigned them; such a table must be dropped and loaded again, as its error says.

**Rejected.** Filtering the export would leave existing backups broken. Skipping ids at a restore needs the highest id in all pieces, which the coordinator cannot read. Ignoring the ids of a peer's export too is not safe: a query that races with a drop could then read the table as empty.

**Tests.** `RestoreTest`, `regressions/data-loss/restored_table_id_is_dropped.py`.
