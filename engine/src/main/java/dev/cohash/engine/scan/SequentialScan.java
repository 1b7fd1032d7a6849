package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.storage.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.storage.ParentReader;
import dev.cohash.storage.PartitionSnapshot;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads rows in ordinal order, and skips the blocks that a {@link BlockPruner} excludes. */
public final class SequentialScan extends TableScan {
  private final BlockPruner pruner;
  private final @Nullable MorselCursor morsel;
  private final boolean readsChildren;
  private final ExecutionLimits limits;
  private final ParentReader parentReader = new ParentReader();
  private int segmentIndex;
  private int nextOrdinal;
  private int rangeEnd;

  /** The next segment to search for children of the morsel, or the segment count. */
  private int nextSearchedSegment;

  /** Scans the rows of the current {@code morsel}, or all rows if that is null. */
  public SequentialScan(
      ScanFilter filter,
      Supplier<PartitionSnapshot> partitions,
      BlockPruner pruner,
      @Nullable MorselCursor morsel,
      ExecutionLimits limits) {
    super(filter, partitions);
    this.pruner = pruner;
    this.morsel = morsel;
    this.limits = limits;
    readsChildren = morsel != null && morsel.getQueue().getTableId() != filter.scan().tableId();
  }

  @Override
  public void openCursor() {
    super.openCursor();
    pruner.openPartition(partition);
    int start = morsel == null ? MorselCursor.UNBOUNDED_START : morsel.getStart();
    int end = morsel == null ? MorselCursor.UNBOUNDED_END : morsel.getEnd();
    boolean isWhole = start == MorselCursor.UNBOUNDED_START && end == MorselCursor.UNBOUNDED_END;
    boolean searchesSegments = readsChildren && !isWhole;
    segmentIndex = 0;
    nextOrdinal = Math.max(start, 0);
    rangeEnd = searchesSegments ? 0 : Math.min(end, table.getOrdinalCount());
    nextSearchedSegment = searchesSegments ? 0 : table.getSegmentCount();
  }

  @Override
  public int nextChunk() {
    while (nextOrdinal < rangeEnd || findChildRange()) {
      int start = nextOrdinal;
      nextOrdinal = findChunkEnd(start);
      if (!pruner.excludesRows(start, nextOrdinal - start)) {
        limits.checkCancellation();
        if (morsel != null) {
          morsel.countScannedChunk();
        }
        int rowCount = chunk.loadRange(table, start, nextOrdinal - start);
        if (rowCount > 0) {
          return rowCount;
        }
      }
    }
    return 0;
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

  /** Moves to the morsel's children in the next segment that has any. */
  private boolean findChildRange() {
    while (morsel != null && nextSearchedSegment < table.getSegmentCount()) {
      int start = table.getSegmentStart(nextSearchedSegment);
      int end = table.getSegmentStart(++nextSearchedSegment);
      if (start < end
          && readParent(start) < morsel.getEnd()
          && readParent(end - 1) >= morsel.getStart()) {
        nextOrdinal = findFirstChild(start, end, morsel.getStart());
        rangeEnd = findFirstChild(nextOrdinal, end, morsel.getEnd());
        if (nextOrdinal < rangeEnd) {
          return true;
        }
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
    return parentReader.readRange(table, ordinal, 1)[0];
  }
}
