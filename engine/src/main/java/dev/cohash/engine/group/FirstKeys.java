package dev.cohash.engine.group;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatherBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first value of each group, for the key columns whose equal values may differ. Their codes
 * cannot restore it: 1 month and 30 days share a code, even in different groups.
 */
final class FirstKeys {
  private final Map<Integer, ColumnAppender> valuesByKeyIndex = new HashMap<>();
  private final GatherBuffer buffer = new GatherBuffer();
  private int[] firstRows = {};
  private int groupCount;

  FirstKeys(List<DataType> keyTypes, ExecutionLimits limits) {
    for (int keyIndex = 0; keyIndex < keyTypes.size(); keyIndex++) {
      if (!keyTypes.get(keyIndex).hasIdenticalEquals()) {
        valuesByKeyIndex.put(keyIndex, new ColumnAppender(keyTypes.get(keyIndex), limits));
      }
    }
  }

  boolean hasColumns() {
    return !valuesByKeyIndex.isEmpty();
  }

  /** Appends the keys of the groups that a chunk has added, which makes {@code totalCount}. */
  void appendNewGroups(ColumnSource keys, int rowCount, GroupRuns groups, int totalCount) {
    if (!hasColumns() || totalCount == groupCount) {
      return;
    }
    firstRows = firstRows.length < rowCount ? new int[rowCount] : firstRows;
    int newCount =
        GroupRuns.selectFirstRows(groups.getRowGroups(), rowCount, groupCount, firstRows);
    valuesByKeyIndex.forEach(
        (keyIndex, values) ->
            values.appendRows(
                buffer.gatherRows(keys.getColumn(keyIndex), firstRows, newCount), newCount));
    groupCount = totalCount;
  }

  /** Returns the values of a key column by group, or null if its codes determine them. */
  @Nullable Vector findValues(int keyIndex) {
    ColumnAppender values = valuesByKeyIndex.get(keyIndex);
    return values == null ? null : values.getVector();
  }

  void clearGroups() {
    valuesByKeyIndex.values().forEach(ColumnAppender::clearRows);
    groupCount = 0;
  }
}
