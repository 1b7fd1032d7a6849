package dev.cohash.load.routing;

import dev.cohash.common.vector.Batch;
import dev.cohash.load.digest.StatementOrder;
import dev.cohash.load.key.KeyFingerprintSet;
import dev.cohash.load.spool.ScratchMemory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Reports to a {@link StatementOrder} that its current segment inserts a key twice. */
final class RepeatedKeyDetector implements AutoCloseable {
  private final StatementOrder order;
  private final ScratchMemory memory;
  private final Set<Integer> segmentTableIds = new HashSet<>();

  /** The keys of the current segment, only for tables that also have rows of earlier segments. */
  private final Map<Integer, KeyFingerprintSet> segmentKeysByTableId = new HashMap<>();

  private long segmentIndex;

  RepeatedKeyDetector(StatementOrder order, Path spoolDirectory) {
    this.order = order;
    memory = new ScratchMemory(spoolDirectory);
  }

  /** {@code hasRows} is whether the batch already has rows of {@code tableId}. */
  void beginInsertion(int tableId, boolean hasRows) {
    if (segmentIndex != order.getSegmentIndex()) {
      segmentIndex = order.getSegmentIndex();
      segmentTableIds.clear();
      segmentKeysByTableId.clear();
    }
    // A statement that reads tables ends its segment before it writes its rows.
    if (!order.isSegmentEmpty() && segmentTableIds.add(tableId) && hasRows) {
      segmentKeysByTableId.put(tableId, new KeyFingerprintSet(memory));
    }
  }

  void addKeys(int tableId, Supplier<Batch> keySupplier) {
    KeyFingerprintSet segmentKeys = segmentKeysByTableId.get(tableId);
    if (segmentKeys != null) {
      Batch keys = keySupplier.get();
      if (segmentKeys.addKeys(keys).length < keys.rowCount()) {
        order.recordRepeatedKey();
      }
    }
  }

  /** Records that the current statement has the key of a row of any segment. */
  void recordKeyConflict(int tableId) {
    if (!segmentKeysByTableId.containsKey(tableId)) {
      order.recordRepeatedKey();
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
