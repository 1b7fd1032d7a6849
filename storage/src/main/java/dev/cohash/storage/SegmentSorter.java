package dev.cohash.storage;

import static dev.cohash.storage.TableSnapshot.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.TableLayout;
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
record SegmentSorter(
    TableLayout layout, TableSnapshot source, IntArray ordinals, IntArray parents) {
  /**
   * Writes the segment, whose first ordinal is {@code firstOrdinal}, and fills {@code map}. It is
   * in bucket order unless {@code assigner} is null.
   */
  void writeSegment(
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
      BucketAssigner.Assignment buckets =
          assigner == null ? null : assigner.assignBuckets(this, rootKeys, sortScratch);
      RadixSorter.sortIndexes(readSortKeys(sortScratch), buckets, order, sortScratch);
      bucketStarts = buckets == null ? null : buckets.starts();
    }
    IntArray sortedOrdinals = scratch.allocateInts(rowCount);
    for (int index = 0; index < rowCount; index++) {
      int ordinal = ordinals.getValue(order.getValue(index));
      sortedOrdinals.setValue(index, ordinal);
      map.setTarget(ordinal, firstOrdinal + index);
    }
    RunWriter.SegmentSource columns =
        columnIndex ->
            columnIndex == TableLayout.PARENT_COLUMN
                ? openJoinIndex(order)
                : ColumnSources.gatherColumn(
                    source, columnIndex, layout.types().get(columnIndex), sortedOrdinals);
    if (bucketStarts == null) {
      run.writeSegment(SegmentKind.STORED, layout, rowCount, columns);
    } else {
      run.writeBucketedSegment(layout, bucketStarts, columns);
    }
  }

  private MemorySegment readSortKeys(Scratch scratch) {
    int rowCount = ordinals.getLength();
    int sortColumn = layout.sortColumn();
    MemorySegment keys = scratch.allocateBytes((long) rowCount * Long.BYTES);
    if (sortColumn == TableLayout.PARENT_COLUMN) {
      for (int index = 0; index < rowCount; index++) {
        keys.setAtIndex(JAVA_LONG, index, parents.getValue(index));
      }
    } else if (sortColumn != TableLayout.NONE) {
      ColumnSource column =
          ColumnSources.gatherColumn(source, sortColumn, layout.types().get(sortColumn), ordinals);
      for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
        int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
        LongVector vector = (LongVector) column.readRows(start, count);
        for (int index = 0; index < count; index++) {
          // Bounds ignore NULLs, so those rows may go anywhere that keeps the key span small.
          keys.setAtIndex(
              JAVA_LONG,
              start + index,
              vector.isNull(index) ? vector.min() : vector.values()[index]);
        }
      }
    }
    return keys;
  }

  private ColumnSource openJoinIndex(IntArray order) {
    long[] values = new long[Math.min(order.getLength(), BLOCK_ROW_COUNT)];
    boolean[] nulls = new boolean[values.length];
    return (start, count) -> {
      for (int index = 0; index < count; index++) {
        values[index] = parents.getValue(order.getValue(start + index));
        nulls[index] = values[index] < 0;
      }
      return new LongVector(values, nulls);
    };
  }
}
