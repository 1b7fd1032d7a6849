package dev.cohash.engine.scan;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.operator.PartitionCursor;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Set;

/**
 * Divides a bucket into morsels. A morsel is the bucket's rows in a range of the ordinals of one
 * table, together with their rows in some child tables.
 */
public final class MorselCursor implements LoopCursor {
  /** The start of the first morsel, which therefore holds the children without a parent. */
  static final int UNBOUNDED_START = -1;

  static final int UNBOUNDED_END = Integer.MAX_VALUE;

  /** The tables of one morsel's joins and groupings should fit the L2 cache. */
  private static final int MORSEL_ROW_COUNT = 2 * Chunks.CHUNK_SIZE;

  private final int tableId;
  private final Set<Integer> childTableIds;
  private final PartitionCursor partition;
  private final BucketCursor bucket;
  private boolean isDivisible;
  private int start;
  private int end;
  private int segmentIndex;
  private long sequenceNumber;

  public MorselCursor(
      int tableId, Set<Integer> childTableIds, PartitionCursor partition, BucketCursor bucket) {
    this.tableId = tableId;
    this.childTableIds = childTableIds;
    this.partition = partition;
    this.bucket = bucket;
  }

  @Override
  public void resetCursor() {
    isDivisible = true;
    for (int childTableId : childTableIds) {
      TableSnapshot child = partition.getPartition().getTable(childTableId);
      isDivisible &= child.getOrdinalCount() == 0 || bucket.isSortedByParent(child);
    }
    end = UNBOUNDED_START;
    segmentIndex = 0;
  }

  @Override
  public boolean advanceCursor() {
    if (end == UNBOUNDED_END) {
      return false;
    }
    start = end;
    end = isDivisible ? findEnd() : UNBOUNDED_END;
    sequenceNumber++;
    return true;
  }

  @Override
  public long getSequenceNumber() {
    return sequenceNumber;
  }

  int getTableId() {
    return tableId;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  private int findEnd() {
    TableSnapshot table = partition.getPartition().getTable(tableId);
    for (int missingCount = MORSEL_ROW_COUNT;
        segmentIndex < table.getSegmentCount();
        segmentIndex++) {
      int firstOrdinal = Math.max(start, bucket.getStart(table, segmentIndex));
      int rowCount = bucket.getEnd(table, segmentIndex) - firstOrdinal;
      if (rowCount > missingCount) {
        return firstOrdinal + missingCount;
      }
      // A morsel that spanned the gap to the next segment would have sparse ordinals.
      if (rowCount > 0
          && !bucket.coversAllOrdinals()
          && segmentIndex + 1 < table.getSegmentCount()) {
        return table.getSegmentStart(++segmentIndex);
      }
      missingCount -= rowCount;
    }
    return UNBOUNDED_END;
  }
}
