package dev.cohash.storage.bucket;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyHashIndex;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.sort.BucketAssignment;
import dev.cohash.storage.sort.RadixSorter;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as one stored segment in the order of their layout, one column at a time. Applying a
 * delta and compacting both end here.
 *
 * @param ordinals the rows of {@code source} to write
 * @param parents the final parent ordinal of each of those rows, negative for none; empty if the
 *     table has no parent
 */
public record SegmentSorter(
    TableLayout layout, TableSnapshot source, IntArray ordinals, IntArray parents) {
  /**
   * Writes the segment, whose first ordinal is {@code firstOrdinal}, and fills {@code map}. It is
   * in bucket order unless {@code assigner} is null.
   */
  public void writeSegment(
      RunWriter run,
      @Nullable BucketAssigner assigner,
      RootKeys rootKeys,
      int firstOrdinal,
      OrdinalMap map,
      Scratch scratch) {
    int rowCount = ordinals.getLength();
    IntArray order = scratch.allocateInts(rowCount);
    int[] bucketStarts;
    try (Scratch sortScratch = scratch.openNested()) {
      BucketAssignment buckets =
          assigner == null ? null : assigner.assignBuckets(this, rootKeys, sortScratch);
      RadixSorter.sortIndexes(readSortKeys(sortScratch), buckets, order, sortScratch);
      bucketStarts = buckets == null ? new int[0] : buckets.starts();
    }
    IntArray sortedOrdinals = scratch.allocateInts(rowCount);
    int[] block = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      order.copyTo(start, count, block);
      ordinals.gatherValues(block, count);
      sortedOrdinals.copyFrom(block, start, count);
      map.setTargets(block, count, firstOrdinal + start);
    }
    RunWriter.SegmentSource columns =
        columnIndex ->
            switch (columnIndex) {
              case TableLayout.PARENT_COLUMN -> openJoinIndex(order);
              case TableLayout.KEY_INDEX_COLUMN ->
                  KeyHashIndex.buildIndex(
                      layout,
                      source,
                      ordinals,
                      ordinal -> map.getTarget(ordinal) - firstOrdinal,
                      scratch);
              default -> openColumn(columnIndex, sortedOrdinals);
            };
    run.writeSortedSegment(layout, rowCount, bucketStarts, 0, columns);
  }

  private ColumnSource openColumn(int columnIndex, IntArray rowOrdinals) {
    DataType type = layout.types().get(columnIndex);
    return layout.erasedColumns().contains(columnIndex)
        ? ColumnSources.createNulls(type)
        : ColumnSources.gatherColumn(source, columnIndex, type, rowOrdinals);
  }

  /** Returns a column of the rows in their source order, or null if any order will do. */
  private @Nullable ColumnSource openSortColumn() {
    int sortColumn = layout.sortColumn();
    return switch (sortColumn) {
      case TableLayout.NONE -> null;
      case TableLayout.PARENT_COLUMN -> openParents(parents::copyTo, false);
      default -> openColumn(sortColumn, ordinals);
    };
  }

  private MemorySegment readSortKeys(Scratch scratch) {
    int rowCount = ordinals.getLength();
    MemorySegment keys = scratch.allocateBytes((long) rowCount * Long.BYTES);
    ColumnSource column = openSortColumn();
    for (int start = 0; column != null && start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      LongVector vector = (LongVector) column.readRows(start, count);
      MemorySegment.copy(vector.values(), 0, keys, JAVA_LONG, (long) start * Long.BYTES, count);
      for (int index = 0; vector.nulls() != null && index < count; index++) {
        // Bounds ignore NULLs, so those rows may go anywhere that keeps the key span small.
        if (vector.isNull(index)) {
          keys.setAtIndex(JAVA_LONG, start + index, vector.min());
        }
      }
    }
    return keys;
  }

  private ColumnSource openJoinIndex(IntArray order) {
    return openParents(
        (start, count, block) -> {
          order.copyTo(start, count, block);
          parents.gatherValues(block, count);
        },
        true);
  }

  private ColumnSource openParents(BlockReader reader, boolean marksNulls) {
    int[] block = new int[Math.min(parents.getLength(), BLOCK_ROW_COUNT)];
    long[] values = new long[block.length];
    boolean[] nulls = new boolean[block.length];
    return (start, count) -> {
      reader.readBlock(start, count, block);
      for (int index = 0; index < count; index++) {
        values[index] = block[index];
        nulls[index] = block[index] < 0;
      }
      return new LongVector(values, marksNulls ? nulls : null);
    };
  }

  private interface BlockReader {
    void readBlock(int start, int count, int[] block);
  }
}
