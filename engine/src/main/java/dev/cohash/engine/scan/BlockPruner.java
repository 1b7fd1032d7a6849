package dev.cohash.engine.scan;

import dev.cohash.common.plan.Variable;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rules out ranges of rows from block bounds: by the filters and join keys of their own columns,
 * and by those of the ancestors that they must join with. Not thread-safe.
 */
public final class BlockPruner {
  /** Ancestors spread over more rows than this are not examined; some of them will match. */
  private static final int MAX_PARENT_SPAN = 16 * TableSnapshot.BLOCK_ROW_COUNT;

  private final int tableId;
  private final List<Integer> columnIndexes;
  private final List<ColumnRange> ranges;
  private final List<BlockCondition> conditions;
  private final List<Variable> outputs;
  private final Map<Integer, ColumnReader> readers = new HashMap<>();
  private final @Nullable BlockPruner parent;
  private final ParentReader parentReader = new ParentReader();
  private @Nullable TableSnapshot table;

  /**
   * Only rows in {@code joinRanges} are needed, and if {@code parent} is not null, only those whose
   * parent it accepts.
   */
  public BlockPruner(
      ScanFilter filter, List<ColumnRange> joinRanges, @Nullable BlockPruner parent) {
    this.parent = parent != null && parent.canPrune() ? parent : null;
    tableId = filter.scan().tableId();
    columnIndexes = filter.scan().columnIndexes();
    outputs = filter.scan().outputs();
    ranges = Stream.concat(filter.ranges().stream(), joinRanges.stream()).toList();
    Set<Variable> columns = filter.listBoundedColumns();
    conditions =
        filter.residuals().stream()
            .flatMap(predicate -> BlockCondition.deriveCondition(predicate, columns).stream())
            .toList();
  }

  void openPartition(PartitionSnapshot partition) {
    table = partition.getTable(tableId, columnIndexes);
    if (parent != null) {
      parent.openPartition(partition);
    }
  }

  /** Returns true only if none of the rows {@code [start, start + count)} is needed. */
  boolean excludesRows(int start, int count) {
    if (table == null || !canPrune()) {
      return false;
    }
    TableSnapshot rows = table;
    for (ColumnRange range : ranges) {
      if (range.acceptsNone(readBounds(rows, range.outputIndex(), start, count))) {
        return true;
      }
    }
    // A condition costs as much as filtering a few hundred rows.
    if (rows.getOrdinalCount() > TableSnapshot.BLOCK_ROW_COUNT) {
      for (BlockCondition condition : conditions) {
        if (!condition.mayAcceptRows(
            column -> readBounds(rows, outputs.indexOf(column), start, count))) {
          return true;
        }
      }
    }
    if (parent == null) {
      return false;
    }
    ValueBounds parents = parentReader.readBounds(table, start, count);
    if (parents.min() > parents.max()) {
      return true;
    }
    long span = parents.max() - parents.min() + 1;
    return span <= MAX_PARENT_SPAN && parent.excludesRows((int) parents.min(), (int) span);
  }

  private ValueBounds readBounds(TableSnapshot rows, int outputIndex, int start, int count) {
    return readers
        .computeIfAbsent(
            outputIndex,
            index -> new ColumnReader(columnIndexes.get(index), outputs.get(index).type()))
        .readBounds(rows, start, count);
  }

  private boolean canPrune() {
    return !ranges.isEmpty() || !conditions.isEmpty() || parent != null;
  }
}
