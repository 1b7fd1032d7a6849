package dev.cohash.load.routing;

import com.google.common.primitives.Longs;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.TaskWindow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers the keys that must be looked up on the nodes from many pages into few groups. A lookup
 * costs a request to each node and a scan of each partition, however few its keys.
 */
final class KeyGroups {
  private static final int KEYS_PER_PARTITION = 64;
  private static final int MIN_GROUP_KEY_COUNT = 1 << 15;
  private static final long MAX_GROUP_BYTES = 4 << 20;

  /** Some columns of the rows with {@code rowNumbers} in a {@link TableRows}. */
  record NumberedKeys(Batch keys, long[] rowNumbers) {
    static NumberedKeys selectKeys(Batch pageKeys, long firstRowNumber, int[] rowIndexes) {
      long[] rowNumbers = new long[rowIndexes.length];
      Arrays.setAll(rowNumbers, position -> firstRowNumber + rowIndexes[position]);
      return new NumberedKeys(pageKeys.selectRows(rowIndexes), rowNumbers);
    }
  }

  private final LoadContext context;
  private final TableRows rows;
  private final long groupKeyCount;
  private final List<NumberedKeys> pendingKeys = new ArrayList<>();
  private int pendingKeyCount;

  /** The keys will consist of {@code columnIndexes}. */
  KeyGroups(LoadContext context, int partitionCount, TableRows rows, List<Integer> columnIndexes) {
    this.context = context;
    this.rows = rows;
    long keyBytes = Math.ceilDiv(rows.estimateByteCount(columnIndexes), rows.getRowCount());
    groupKeyCount =
        Math.min(
            Math.max(MIN_GROUP_KEY_COUNT, (long) KEYS_PER_PARTITION * partitionCount),
            MAX_GROUP_BYTES / keyBytes);
  }

  /** Passes the keys that {@code selector} returns to {@code lookup}, concurrently, in groups. */
  void lookUpKeys(TableRows.PageTask<NumberedKeys> selector, Consumer<NumberedKeys> lookup) {
    try (TaskWindow<Boolean> lookups =
        new TaskWindow<>(Thread::startVirtualThread, context.parallelism(), _ -> {})) {
      rows.processPages(
          selector,
          selected -> {
            pendingKeys.add(selected);
            pendingKeyCount += selected.rowNumbers().length;
            if (pendingKeyCount >= groupKeyCount) {
              submitGroup(lookups, lookup);
            }
          });
      submitGroup(lookups, lookup);
      lookups.finishTasks();
    }
  }

  private void submitGroup(TaskWindow<Boolean> lookups, Consumer<NumberedKeys> lookup) {
    List<NumberedKeys> parts = List.copyOf(pendingKeys);
    if (pendingKeyCount > 0) {
      lookups.submitTask(
          () -> {
            lookup.accept(concatenateKeys(parts));
            return true;
          });
    }
    pendingKeys.clear();
    pendingKeyCount = 0;
  }

  private static NumberedKeys concatenateKeys(List<NumberedKeys> parts) {
    return new NumberedKeys(
        Batch.concatenateBatches(
            parts.getFirst().keys().types(), parts.stream().map(NumberedKeys::keys).toList()),
        Longs.concat(parts.stream().map(NumberedKeys::rowNumbers).toArray(long[][]::new)));
  }
}
