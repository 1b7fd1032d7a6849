package dev.cohash.dispatch.exchange;

import com.google.common.collect.Iterators;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.spill.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The rows that the committed writers of a generation wrote to one range, in no defined order.
 * Their columns are followed by a bigint, the {@link ExchangeUnit#id}. Thread-safe.
 */
public final class RangeRows {
  private final List<DataType> types;
  private final TagColumns tagColumns;
  private final List<byte[]> retainedBlocks;
  private final SpillFile spillFile;
  private final long[] rejectedTags;

  RangeRows(
      List<DataType> types,
      TagColumns tagColumns,
      List<byte[]> retainedBlocks,
      SpillFile spillFile,
      List<Long> rejectedTags) {
    this.types = types;
    this.tagColumns = tagColumns;
    this.retainedBlocks = List.copyOf(retainedBlocks);
    this.spillFile = spillFile;
    this.rejectedTags = rejectedTags.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /**
   * Returns a batch per block, from the start. The iterator blocks on the disk, and fails before
   * its end if the generation has been closed.
   */
  public Iterator<Batch> readBatches() {
    return Iterators.transform(
        Iterators.concat(retainedBlocks.iterator(), spillFile.readBlocks()), this::decodeBlock);
  }

  /** Returns all rows, with the columns that were written. */
  public Batch toBatch() {
    List<Batch> batches = new ArrayList<>();
    readBatches().forEachRemaining(rows -> batches.add(TagColumns.removeLastColumn(rows)));
    return Batch.concatenateBatches(types, batches);
  }

  private Batch decodeBlock(byte[] bytes) {
    Batch taggedRows = Batch.fromBytes(bytes);
    Batch rows = TagColumns.removeLastColumn(taggedRows);
    if (rejectedTags.length == 0) {
      return rows;
    }
    long[] tags = tagColumns.getWriterTags(taggedRows);
    int[] selectedRows = new int[rows.rowCount()];
    int selectedCount = 0;
    boolean isCommitted = false;
    for (int row = 0; row < selectedRows.length; row++) {
      if (row == 0 || tags[row] != tags[row - 1]) {
        isCommitted = Arrays.binarySearch(rejectedTags, tags[row]) < 0;
      }
      selectedRows[selectedCount] = row;
      selectedCount += isCommitted ? 1 : 0;
    }
    return selectedCount == rows.rowCount()
        ? rows
        : rows.selectRows(selectedRows, 0, selectedCount);
  }
}
