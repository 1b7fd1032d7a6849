package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.storage.bucket.BucketReader;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads rows in ordinal order, and skips the blocks that a {@link BlockPruner} excludes. */
public final class SequentialScan extends TableScan {
  private final BlockPruner pruner;
  private final BucketCursor bucket;
  private final @Nullable MorselCursor morsel;
  private final boolean readsChildren;
  private final ExecutionLimits limits;

  private int segmentIndex;
  private int nextOrdinal;
  private int rangeEnd;

  private int morselStart;
  private int morselEnd;

  /** Until the pruner has excluded a chunk, testing single blocks is unlikely to pay. */
  private boolean hasSkippedRows;

  /** The next segment to search for rows of the bucket and the morsel, or the segment count. */
  private int nextSearchedSegment;

  /** Null unless {@link #table} is not in bucket order, and only one bucket is read. */
  private @Nullable BucketSelection selection;

  private record BucketSelection(TableSnapshot table, BucketReader reader, int[] ordinals) {}

  /** Scans the rows of the current {@code bucket}, and of those only the {@code morsel}, if any. */
  public SequentialScan(
      ScanFilter filter,
      Supplier<PartitionSnapshot> partitions,
      BlockPruner pruner,
      BucketCursor bucket,
      @Nullable MorselCursor morsel,
      ExecutionLimits limits) {
    super(filter, partitions);
    this.pruner = pruner;
    this.bucket = bucket;
    this.morsel = morsel;
    this.limits = limits;
    readsChildren = morsel != null && morsel.getTableId() != filter.scan().tableId();
  }

  @Override
  public void openCursor() {
    super.openCursor();
    pruner.openPartition(partition);
    if (!bucket.needsSelection() || table.getOrdinalCount() == 0) {
      selection = null;
    } else if (selection == null || !selection.table().equals(table)) {
      selection =
          new BucketSelection(
              table,
              new BucketReader(table, partition.readRootKeys(), CHUNK_SIZE),
              new int[CHUNK_SIZE]);
    }
    morselStart = morsel == null ? MorselCursor.UNBOUNDED_START : morsel.getStart();
    morselEnd = morsel == null ? MorselCursor.UNBOUNDED_END : morsel.getEnd();
    boolean isOneRange = bucket.coversAllOrdinals() && !searchesChildren();
    segmentIndex = 0;
    nextOrdinal = Math.max(morselStart, 0);
    rangeEnd = isOneRange ? Math.min(morselEnd, table.getOrdinalCount()) : 0;
    nextSearchedSegment = isOneRange ? table.getSegmentCount() : 0;
  }

  @Override
  public int nextChunk() {
    while (nextOrdinal < rangeEnd || findNextRange()) {
      int start = nextOrdinal;
      nextOrdinal = findChunkEnd(start);
      if (pruner.excludesRows(start, nextOrdinal - start)) {
        hasSkippedRows = true;
      } else {
        start = hasSkippedRows ? trimChunk(start) : start;
        limits.checkCancellation();
        nextOrdinal = start + chunk.limitRowCount(table, start, nextOrdinal - start);
        int rowCount = loadRows(start, nextOrdinal - start);
        if (rowCount > 0) {
          return rowCount;
        }
      }
    }
    return 0;
  }

  private int loadRows(int start, int count) {
    if (selection == null) {
      return chunk.loadRange(table, start, count);
    }
    int[] ordinals = selection.ordinals();
    int rowCount = selection.reader().selectRows(bucket.getBucketIndex(), start, count, ordinals);
    return rowCount == 0 ? 0 : chunk.loadRows(table, ordinals, rowCount);
  }

  /**
   * Removes excluded blocks from both ends of {@code [start, nextOrdinal)}; returns the new start.
   */
  private int trimChunk(int start) {
    int segmentStart = table.getSegmentStart(segmentIndex);
    for (int blockEnd = start + BLOCK_ROW_COUNT - (start - segmentStart) % BLOCK_ROW_COUNT;
        blockEnd < nextOrdinal && pruner.excludesRows(start, blockEnd - start);
        blockEnd += BLOCK_ROW_COUNT) {
      start = blockEnd;
    }
    for (int blockStart = nextOrdinal - 1 - (nextOrdinal - 1 - segmentStart) % BLOCK_ROW_COUNT;
        blockStart > start && pruner.excludesRows(blockStart, nextOrdinal - blockStart);
        blockStart -= BLOCK_ROW_COUNT) {
      nextOrdinal = blockStart;
    }
    return start;
  }

  /** A chunk ends with a block, but takes in the following segments that fit whole. */
  private int findChunkEnd(int start) {
    while (table.getSegmentStart(segmentIndex + 1) <= start) {
      segmentIndex++;
    }
    int offsetInBlock = (start - table.getSegmentStart(segmentIndex)) % BLOCK_ROW_COUNT;
    int lastSegment = segmentIndex;
    while (lastSegment + 1 < table.getSegmentCount()
        && table.getSegmentStart(lastSegment + 2) - start <= CHUNK_SIZE) {
      lastSegment++;
    }
    int end = Math.min(rangeEnd, table.getSegmentStart(lastSegment + 1));
    return end - start <= CHUNK_SIZE ? end : start + CHUNK_SIZE - offsetInBlock;
  }

  private boolean searchesChildren() {
    return readsChildren
        && (morselStart != MorselCursor.UNBOUNDED_START || morselEnd != MorselCursor.UNBOUNDED_END);
  }

  /** Moves to the rows of the bucket and the morsel in the next segment that has any. */
  private boolean findNextRange() {
    while (nextSearchedSegment < table.getSegmentCount()) {
      int start = bucket.getStart(table, nextSearchedSegment);
      int end = bucket.getEnd(table, nextSearchedSegment++);
      if (!searchesChildren()) {
        nextOrdinal = Math.max(start, morselStart);
        rangeEnd = Math.min(end, morselEnd);
      } else if (start < end
          && readParent(start) < morselEnd
          && readParent(end - 1) >= morselStart) {
        nextOrdinal = findFirstChild(start, end, morselStart);
        rangeEnd = findFirstChild(nextOrdinal, end, morselEnd);
      }
      if (nextOrdinal < rangeEnd) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first row of {@code [start, end]} whose parent is at least {@code parent}. */
  private int findFirstChild(int start, int end, int parent) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (readParent(middle) < parent) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int readParent(int ordinal) {
    return ParentReader.readParent(table, ordinal);
  }
}
