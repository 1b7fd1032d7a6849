package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the sparse codes of one key column to dense ones, as a page table maps addresses: the high
 * bits become a number in order of first appearance, and the low bits stay. Pages of one code suit
 * a few scattered values, such as months. Larger ones suit a few dense ranges, such as the row
 * ordinals of a bucket. NULL has a page of its own. See journal/operators.md.
 */
final class KeyPages {
  /** The candidates for the number of low bits that stay, best first. */
  static final List<Integer> OFFSET_BIT_COUNTS = List.of(0, 8);

  /** Paging costs about a nanosecond a row, so it must narrow a column by this much. */
  static final int MIN_SAVED_BIT_COUNT = 2;

  /** Keeps the page table in the L1 cache. */
  private static final int MAX_PAGE_COUNT = 1 << 10;

  private final int offsetBitCount;
  private final int offsetMask;
  private final ExecutionLimits limits;
  private final GroupTable pageTable;
  private final int[] denseCodes = new int[CHUNK_SIZE];
  private final int[] narrowPages = new int[CHUNK_SIZE];
  private final long[] widePages = new long[CHUNK_SIZE];

  /** The width of the column without paging. */
  private int sparseBitCount;

  /** {@code limits} are for this object alone. */
  KeyPages(int offsetBitCount, int sparseBitCount, ExecutionLimits limits) {
    this.offsetBitCount = offsetBitCount;
    this.sparseBitCount = sparseBitCount;
    this.limits = limits;
    offsetMask = (1 << offsetBitCount) - 1;
    pageTable = GroupTable.createTable(List.of(DataType.BIGINT), limits);
  }

  int getSparseBitCount() {
    return sparseBitCount;
  }

  boolean isWorthwhile() {
    int pageCount = Math.max(1, pageTable.getGroupCount());
    int denseBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(pageCount - 1) + offsetBitCount;
    return pageCount <= MAX_PAGE_COUNT && denseBitCount + MIN_SAVED_BIT_COUNT <= sparseBitCount;
  }

  void releaseMemory() {
    limits.close();
  }

  void clearPages() {
    pageTable.clearGroups();
  }

  /** Returns the dense codes of one chunk of a column, valid until the next call. */
  Offsets mapChunk(ColumnSource sparseCodes, int columnIndex, int rowCount) {
    Offsets narrow = sparseCodes.findOffsets(columnIndex);
    ColumnSource pages =
        narrow == null
            ? splitCodes((LongVector) sparseCodes.getColumn(columnIndex), rowCount)
            : splitOffsets(narrow, rowCount);
    int[] pageNumbers = pageTable.insertKeys(pages, rowCount).getRowGroups();
    sparseBitCount = Math.max(sparseBitCount, pageTable.getKeyBitCount(0) + offsetBitCount);
    long maxCode = ((long) pageTable.getGroupCount() << offsetBitCount) - 1;
    if (offsetBitCount == 0) {
      return new Offsets(pageNumbers, 0, maxCode);
    }
    int[] output = denseCodes;
    int shift = offsetBitCount;
    for (int row = 0; row < rowCount; row++) {
      output[row] |= pageNumbers[row] << shift;
    }
    return new Offsets(output, 0, maxCode);
  }

  /** Writes the dense codes of any number of rows; returns false once paging is not worthwhile. */
  boolean mapRows(LongVector sparseCodes, int rowCount, long[] output) {
    GatherBuffer buffer = new GatherBuffer();
    for (int start = 0; start < rowCount && isWorthwhile(); start += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, rowCount - start);
      Vector chunk = buffer.copyRange(sparseCodes, start, count);
      int[] codes = mapChunk(_ -> chunk, 0, count).values();
      for (int row = 0; row < count; row++) {
        output[start + row] = codes[row];
      }
    }
    return isWorthwhile();
  }

  /** Replaces dense codes by the original ones, in place. */
  LongVector restoreCodes(long[] codes, int rowCount) {
    LongVector pages = (LongVector) pageTable.getKeys().columns().getFirst();
    boolean[] nulls = pages.nulls() == null ? null : new boolean[rowCount];
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nulls[row] = pages.isNull((int) codes[row] >> offsetBitCount);
    }
    long[] highBits = pages.values();
    for (int row = 0; row < rowCount; row++) {
      int code = (int) codes[row];
      codes[row] = highBits[code >> offsetBitCount] << offsetBitCount | (code & offsetMask);
    }
    long min = Math.max(pages.min(), Long.MIN_VALUE >> offsetBitCount);
    long max = Math.min(pages.max(), Long.MAX_VALUE >> offsetBitCount);
    return new LongVector(codes, nulls, min << offsetBitCount, max << offsetBitCount | offsetMask);
  }

  /** Writes the low bits to {@link #denseCodes}, and returns the high bits. */
  private ColumnSource splitCodes(LongVector codes, int rowCount) {
    if (offsetBitCount == 0) {
      return _ -> codes;
    }
    long[] values = codes.values();
    long[] high = widePages;
    int[] low = denseCodes;
    int shift = offsetBitCount;
    int mask = offsetMask;
    Kernels.getCurrent().packField(values, codes.nulls(), 0, 0, 0, 0, rowCount, high);
    for (int row = 0; row < rowCount; row++) {
      low[row] = (int) high[row] & mask;
    }
    for (int row = 0; row < rowCount; row++) {
      high[row] >>= shift;
    }
    return _ -> new LongVector(high, codes.nulls(), codes.min() >> shift, codes.max() >> shift);
  }

  private ColumnSource splitOffsets(Offsets codes, int rowCount) {
    int[] values = codes.values();
    int[] high = narrowPages;
    int[] low = denseCodes;
    int shift = offsetBitCount;
    int mask = offsetMask;
    int base = (int) codes.min() & mask;
    for (int row = 0; row < rowCount; row++) {
      int code = values[row] + base;
      low[row] = code & mask;
      high[row] = code >>> shift;
    }
    Offsets pages = new Offsets(high, codes.min() >> shift, codes.max() >> shift);
    return new ColumnSource() {
      @Override
      public Vector getColumn(int columnIndex) {
        Kernels.getCurrent().widenInts(high, pages.min(), rowCount, widePages);
        return new LongVector(widePages, null, pages.min(), pages.max());
      }

      @Override
      public @Nullable Offsets findOffsets(int columnIndex) {
        return pages;
      }
    };
  }
}
