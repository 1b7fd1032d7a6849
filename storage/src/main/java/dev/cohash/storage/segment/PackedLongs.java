package dev.cohash.storage.segment;

import static dev.cohash.storage.file.Bytes.LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.kernel.BitUnpacker;
import dev.cohash.storage.kernel.PackedValues;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Reads a verified sequence that {@link PackedLongsWriter} wrote. */
public final class PackedLongs {
  public static final int BLOCK_ROW_COUNT = 1024;

  /**
   * The bounds of aligned groups of this many rows are cached, so that a search skips them at once.
   */
  public static final int GROUP_ROW_COUNT = 32 * BLOCK_ROW_COUNT;

  static final int NULLS_FLAG = 1 << 8;
  static final int CODING_SHIFT = 9;

  private static final int BLOCK_SHIFT = 10;

  private static final int MAX_VERIFIED_ROWS_PER_VALUE = 256;
  private static final int MIN_PREFETCHED_ROW_COUNT = 256;
  private static final int MAX_PREFETCHED_ROW_COUNT = 32 * BLOCK_ROW_COUNT;

  /** The size of a block's NULL flags. A longer gap between blocks holds text entries. */
  private static final int MAX_BLOCK_GAP = BLOCK_ROW_COUNT / Byte.SIZE;

  private static final int HEADER_SIZE = 3 * Long.BYTES;
  private static final int MAX_OFFSET = Long.BYTES;
  private static final int DESCRIPTOR_OFFSET = 2 * Long.BYTES;

  private final MemorySegment run;
  private final PageChecksums pages;
  private final long headersOffset;
  private final boolean hasNulls;

  /** Each is computed on first use. */
  private final @Nullable GroupBounds[] groupBounds;

  private record GroupBounds(long min, long max, boolean hasNulls) {}

  /** The headers of the {@code count} values end at {@code endOffset} of {@code run}. */
  PackedLongs(MemorySegment run, PageChecksums pages, long endOffset, int count, boolean hasNulls) {
    this.run = run;
    this.pages = pages;
    this.headersOffset = endOffset - (long) Math.ceilDiv(count, BLOCK_ROW_COUNT) * HEADER_SIZE;
    this.hasNulls = hasNulls;
    this.groupBounds = new GroupBounds[count / GROUP_ROW_COUNT];
  }

  long getHeadersOffset() {
    return headersOffset;
  }

  public boolean hasNulls() {
    return hasNulls;
  }

  /** Returns a value that is not a double; for a NULL row, the minimum of its block. */
  public long readValue(int index) {
    long header = getHeaderOffset(index);
    long descriptor = run.get(LONG, header + DESCRIPTOR_OFFSET);
    return run.get(LONG, header)
        + BitUnpacker.readValue(run, verifyValues(descriptor, index, 1), getWidth(descriptor));
  }

  /**
   * Replaces each index in {@code indexes[start, end)} by its value, which must not be negative, or
   * by -1 if its row is NULL. An index of -1 stays.
   */
  public void translateIndexes(long[] indexes, int start, int end) {
    ValueSpan span = ValueSpan.findSpan(indexes, start, end);
    if (!span.isDense(MAX_VERIFIED_ROWS_PER_VALUE)) {
      for (int row = start; row < end; row++) {
        int index = (int) indexes[row];
        indexes[row] = index < 0 || isNull(index) ? -1 : readValue(index);
      }
      return;
    }
    for (int index = (int) span.min(), length; index <= span.max(); index += length) {
      length = getLengthInBlock(index, (int) span.max() + 1);
      long descriptor = run.get(LONG, getHeaderOffset(index) + DESCRIPTOR_OFFSET);
      var _ = verifyValues(descriptor, index, length);
      if ((descriptor & NULLS_FLAG) != 0) {
        pages.verifyRange(
            locateNullWord(descriptor, (index + length - 1) & (BLOCK_ROW_COUNT - 1)),
            descriptor >>> 16);
      }
    }
    for (int row = start; row < end; row++) {
      indexes[row] = indexes[row] < 0 ? -1 : readVerifiedValue((int) indexes[row]);
    }
  }

  /** Returns -1 for a NULL row. */
  private long readVerifiedValue(int index) {
    long header = locateHeader(index);
    long descriptor = run.get(LONG, header + DESCRIPTOR_OFFSET);
    long nullWord =
        (descriptor & NULLS_FLAG) == 0
            ? 0
            : run.get(LONG, locateNullWord(descriptor, index & (BLOCK_ROW_COUNT - 1)));
    long value =
        run.get(LONG, header)
            + BitUnpacker.readValue(run, getBitOffset(descriptor, index), getWidth(descriptor));
    return value | -(nullWord >>> index & 1);
  }

  /** Returns the bits that each value in the block of {@code index} occupies. */
  int readBitWidth(int index) {
    return getWidth(run.get(LONG, getHeaderOffset(index) + DESCRIPTOR_OFFSET));
  }

  public boolean isNull(int index) {
    if (!hasNulls) {
      return false;
    }
    long descriptor = run.get(LONG, getHeaderOffset(index) + DESCRIPTOR_OFFSET);
    return (descriptor & NULLS_FLAG) != 0
        && (readNullWord(descriptor, index & (BLOCK_ROW_COUNT - 1)) >>> index & 1) != 0;
  }

  /**
   * Decodes {@code [start, start + count)} to {@code values[offset]} onward, which needs {@link
   * BitUnpacker#ARRAY_PADDING}, and widens {@code bounds} by the blocks that it reads.
   */
  public void decodeLongs(int start, int count, long[] values, int offset, BoundsBuilder bounds) {
    loadRange(start, count);
    for (int index = start, length; index < start + count; index += length) {
      length = getLengthInBlock(index, start + count);
      int target = offset + index - start;
      long header = locateHeader(index);
      long descriptor = addBlockBounds(header, bounds);
      BitUnpacker.unpackLongs(
          run,
          getBitOffset(descriptor, index),
          getWidth(descriptor),
          run.get(LONG, header),
          length,
          values,
          target);
      DoubleCoding.decodeValues(getCoding(descriptor), values, target, target + length);
    }
  }

  /**
   * Verifies the headers and values of {@code [start, start + count)}, and loads their cache lines.
   */
  public void loadRange(int start, int count) {
    if (count == 0) {
      return;
    }
    pages.verifyRange(locateHeader(start), locateHeader(start + count - 1) + HEADER_SIZE);
    boolean prefetches = count >= MIN_PREFETCHED_ROW_COUNT && count <= MAX_PREFETCHED_ROW_COUNT;
    long first = 0;
    long end = 0;
    for (int index = start, length; index < start + count; index += length) {
      length = getLengthInBlock(index, start + count);
      long descriptor = run.get(LONG, locateHeader(index) + DESCRIPTOR_OFFSET);
      long bitOffset = getBitOffset(descriptor, index);
      if (index == start || (bitOffset >>> 3) - end > MAX_BLOCK_GAP) {
        pages.verifyScannedRange(first, end, prefetches);
        first = bitOffset >>> 3;
      }
      end = (bitOffset + (long) length * getWidth(descriptor) + 7) >>> 3;
    }
    pages.verifyScannedRange(first, end, prefetches);
  }

  /** As {@link #decodeLongs}, for codes and ordinals. */
  public void decodeInts(int start, int count, int[] values, int offset, BoundsBuilder bounds) {
    loadRange(start, count);
    for (int index = start, length; index < start + count; index += length) {
      length = getLengthInBlock(index, start + count);
      long header = locateHeader(index);
      long descriptor = addBlockBounds(header, bounds);
      BitUnpacker.unpackInts(
          run,
          getBitOffset(descriptor, index),
          getWidth(descriptor),
          (int) run.get(LONG, header),
          length,
          values,
          offset + index - start);
    }
  }

  /**
   * Returns the values from {@code start} to {@code end} or to the end of its block, as differences
   * from {@code origin}, which must fit {@link PackedValues#MAX_WIDTH} bits. Requires a {@link
   * #loadRange} that includes them.
   */
  public PackedValues getBlockValues(int start, int end, long origin) {
    long header = locateHeader(start);
    long descriptor = run.get(LONG, header + DESCRIPTOR_OFFSET);
    int length = getLengthInBlock(start, end);
    return new PackedValues(
        run,
        getBitOffset(descriptor, start),
        getWidth(descriptor),
        (int) (run.get(LONG, header) - origin),
        length);
  }

  /**
   * Reads {@code ordinals[start]}, and the following ones before {@code count} while they are in
   * its block, to the same indexes of {@code values}; returns the index at which it stopped. This
   * sequence has the ordinals {@code [firstOrdinal, endOrdinal)}.
   */
  public int gatherFromBlock(
      int[] ordinals,
      int start,
      int count,
      int firstOrdinal,
      int endOrdinal,
      long[] values,
      BoundsBuilder bounds) {
    int blockStart = ordinals[start] - ((ordinals[start] - firstOrdinal) & (BLOCK_ROW_COUNT - 1));
    int blockRowCount = Math.min(BLOCK_ROW_COUNT, endOrdinal - blockStart);
    long header = getHeaderOffset(blockStart - firstOrdinal);
    long descriptor = addBlockBounds(header, bounds);
    long base = run.get(LONG, header);
    long bitOffset = verifyValues(descriptor, 0, blockRowCount);
    int width = getWidth(descriptor);
    int index = start;
    for (;
        index < count && Integer.compareUnsigned(ordinals[index] - blockStart, blockRowCount) < 0;
        index++) {
      values[index] =
          base
              + BitUnpacker.readValue(
                  run, bitOffset + (long) (ordinals[index] - blockStart) * width, width);
    }
    DoubleCoding.decodeValues(getCoding(descriptor), values, start, index);
    return index;
  }

  /**
   * Sets the flags of the NULL rows of {@code [start, start + count)}, from {@code nulls[offset]}.
   */
  public void markNulls(int start, int count, boolean[] nulls, int offset) {
    for (int index = start, length; index < start + count; index += length) {
      length = getLengthInBlock(index, start + count);
      int first = index & (BLOCK_ROW_COUNT - 1);
      long descriptor = run.get(LONG, getHeaderOffset(index) + DESCRIPTOR_OFFSET);
      if ((descriptor & NULLS_FLAG) != 0) {
        markBlockNulls(descriptor, first, first + length, nulls, offset + index - start - first);
      }
    }
  }

  /** Widens {@code bounds} by every block that overlaps {@code [start, start + count)}. */
  public void addBounds(int start, int count, BoundsBuilder bounds) {
    for (int index = start, length; index < start + count; index += length) {
      length = Math.min(GROUP_ROW_COUNT - index % GROUP_ROW_COUNT, start + count - index);
      if (length < GROUP_ROW_COUNT) {
        readBounds(index, length, bounds);
        continue;
      }
      GroupBounds group = getGroupBounds(index / GROUP_ROW_COUNT);
      bounds.addRange(group.min, group.max);
      if (group.hasNulls) {
        bounds.addNull();
      }
    }
  }

  private GroupBounds getGroupBounds(int groupIndex) {
    GroupBounds group = groupBounds[groupIndex];
    if (group == null) {
      BoundsBuilder bounds = new BoundsBuilder();
      readBounds(groupIndex * GROUP_ROW_COUNT, GROUP_ROW_COUNT, bounds);
      group = new GroupBounds(bounds.getMin(), bounds.getMax(), bounds.hasNulls());
      groupBounds[groupIndex] = group;
    }
    return group;
  }

  private void readBounds(int start, int count, BoundsBuilder bounds) {
    long lastHeader = locateHeader(start + count - 1);
    long firstHeader = locateHeader(start);
    pages.verifyRange(firstHeader, lastHeader + HEADER_SIZE);
    for (long header = firstHeader; header <= lastHeader; header += HEADER_SIZE) {
      addBlockBounds(header, bounds);
    }
  }

  /** Returns the descriptor of the block. */
  @CanIgnoreReturnValue
  private long addBlockBounds(long header, BoundsBuilder bounds) {
    long descriptor = run.get(LONG, header + DESCRIPTOR_OFFSET);
    bounds.addRange(run.get(LONG, header), run.get(LONG, header + MAX_OFFSET));
    if ((descriptor & NULLS_FLAG) != 0) {
      bounds.addNull();
    }
    return descriptor;
  }

  private void markBlockNulls(long descriptor, int start, int end, boolean[] nulls, int offset) {
    pages.verifyRange(
        locateNullWord(descriptor, end - 1), locateNullWord(descriptor, start) + Long.BYTES);
    for (int first = start & -Long.SIZE; first < end; first += Long.SIZE) {
      BitUnpacker.markBits(
          run.get(LONG, locateNullWord(descriptor, first)),
          Math.max(start - first, 0),
          Math.min(end - first, Long.SIZE),
          nulls,
          offset + first);
    }
  }

  private static long locateNullWord(long descriptor, int indexInBlock) {
    return (descriptor >>> 16) - (1L + (indexInBlock >>> 6)) * Long.BYTES;
  }

  private long readNullWord(long descriptor, int indexInBlock) {
    long offset = locateNullWord(descriptor, indexInBlock);
    pages.verifyRange(offset, offset + Long.BYTES);
    return run.get(LONG, offset);
  }

  private long locateHeader(int index) {
    return headersOffset + (long) (index >>> BLOCK_SHIFT) * HEADER_SIZE;
  }

  /** Returns the offset of a block's header, after verifying the header. */
  private long getHeaderOffset(int index) {
    long offset = locateHeader(index);
    pages.verifyRange(offset, offset + HEADER_SIZE);
    return offset;
  }

  /** Verifies {@code count} values of one block, and returns the bit offset of the first. */
  private long verifyValues(long descriptor, int index, int count) {
    long bitOffset = getBitOffset(descriptor, index);
    pages.verifyRange(bitOffset >>> 3, (bitOffset + (long) count * getWidth(descriptor) + 7) >>> 3);
    return bitOffset;
  }

  private static int getLengthInBlock(int index, int end) {
    return Math.min(BLOCK_ROW_COUNT - (index & (BLOCK_ROW_COUNT - 1)), end - index);
  }

  private static long getBitOffset(long descriptor, int index) {
    return (descriptor >>> 16) * Byte.SIZE
        + (long) (index & (BLOCK_ROW_COUNT - 1)) * getWidth(descriptor);
  }

  private static int getWidth(long descriptor) {
    return (int) descriptor & 0xff;
  }

  private static int getCoding(long descriptor) {
    return (int) descriptor >>> CODING_SHIFT & 0x7f;
  }
}
