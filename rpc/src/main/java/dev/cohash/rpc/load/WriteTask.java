package dev.cohash.rpc.load;

import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictingKeys;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link WriteJob} does in each of its partitions. */
public sealed interface WriteTask {
  /**
   * The table sink. It stages as deltas the rows of the task's fragment that belong in the
   * partition which computed them, and returns the others.
   */
  record WriteRows(Target target) implements WriteTask {}

  /**
   * The table that a fragment writes.
   *
   * @param lineage the table, its parent, and so on to the root
   * @param stagedKinds the rows of any other kind of change are all returned
   * @param splitRows the root rows of the root's split keys; null if it has none
   * @param maxTextBytes a row with a longer value is returned
   */
  record Target(
      List<Table> lineage,
      int partitionCount,
      List<RowChange> changes,
      List<RowChange.Kind> stagedKinds,
      @Nullable Batch splitRows,
      int maxTextBytes) {
    public Table getTable() {
      return lineage.getFirst();
    }
  }

  /**
   * Checks the keys of staged deltas of {@code table}. The statistics of each receipt are the
   * negated ones of the rows that the deltas remove.
   *
   * @param deltas all deltas of each partition
   * @param mayRepeatKeys false if the rows are known to have distinct primary keys
   * @param references the foreign keys to check, which reference the parent or replicated tables
   */
  record CheckDeltas(
      List<DeltaRange> deltas,
      Table table,
      boolean mayRepeatKeys,
      List<Reference> references,
      ConflictingKeys conflictingKeys)
      implements WriteTask {}

  record Reference(ForeignKey key, Table referencedTable) {}

  /**
   * Creates the versions that include {@code deltas}, which are as in {@link CheckDeltas}. See
   * {@link dev.cohash.common.manifest.PartitionEntry#computePrivateContentId}. Every writer applies
   * those of the replicated tables, which are no step, and skips a partition that has none.
   */
  record ApplyPrivately(List<DeltaRange> deltas) implements WriteTask {}
}
