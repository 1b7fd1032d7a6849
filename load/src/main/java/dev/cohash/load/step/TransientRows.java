package dev.cohash.load.step;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.metadata.commit.TableWrite;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Detects rows that one step of a batch adds and a later one removes. No other session ever reads
 * them, but the batch's statistics include their values.
 */
public final class TransientRows {
  private TransientRows() {}

  /** Returns whether {@code table} may have such rows in {@code steps}, which are in order. */
  public static boolean mayExist(Table table, List<CheckedStep> steps) {
    // Bit 0 stands for the replicated tables.
    BitSet filledPartitions = new BitSet();
    TableWrite earlierWrite = null;
    for (CheckedStep step : steps) {
      BitSet addedPartitions = new BitSet();
      for (StagedDeltas deltas : step.deltas()) {
        TableStatistics change = deltas.statistics().getTable(table.id());
        boolean replacesRows = change.removedRowCount() > 0;
        if ((replacesRows || change.rowCount() < 0)
            && filledPartitions.get(deltas.partitionIndex() + 1)
            && !hasOtherKeys(table, step, earlierWrite)) {
          return true;
        }
        addedPartitions.set(deltas.partitionIndex() + 1, replacesRows || change.rowCount() > 0);
      }
      filledPartitions.or(addedPartitions);
      for (TableWrite write : step.tableWrites()) {
        if (write.tableId() == table.id()) {
          earlierWrite = earlierWrite == null ? write : earlierWrite.computeUnion(write);
        }
      }
    }
    return false;
  }

  /** A deletion from another table may cascade to any key. */
  private static boolean hasOtherKeys(
      Table table, CheckedStep step, @Nullable TableWrite earlierWrite) {
    return earlierWrite != null
        && !table.primaryKey().isEmpty()
        && step.tableWrites().stream()
            .allMatch(
                write ->
                    write.tableId() == table.id()
                        ? !write.isTruncation() && !write.overlapsWith(earlierWrite)
                        : !write.removesRows());
  }
}
