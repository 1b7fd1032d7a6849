package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.memory.ArrayAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A lossless encoding of an array of longs, as bit-packed offsets from the minimum, of the values
 * or of their runs.
 *
 * <pre>
 * array  = runCount:i32 (packed | packedValues packedLengths)     runCount is 0 without runs
 * packed = min:i64 shift:u8 width:u8 word:i64*                    value = min + (offset &lt;&lt; shift)
 * </pre>
 */
final class PackedLongs {
  private static final int MIN_MEAN_RUN_LENGTH = 16;
  private static final int PACKED_HEADER_BYTES = Long.BYTES + 2;

  /** A value of up to this many bits is within the 8 bytes from its first byte on. */
  private static final int MAX_SINGLE_LOAD_WIDTH = 57;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedLongs() {}

  static void writeValues(long[] values, int count, GrowingBuffer output) {
    int maxRunCount = count / MIN_MEAN_RUN_LENGTH;
    int runCount = 0;
    int end = 0;
    for (; end < count && runCount < maxRunCount; runCount++) {
      end = findRunEnd(values, end, count);
    }
    if (count == 0 || end < count) {
      output.reserveBytes(Integer.BYTES).putInt(0);
      packValues(values, count, output);
      return;
    }
    long[] runValues = new long[runCount];
    long[] runLengths = new long[runCount];
    for (int runIndex = 0, start = 0; runIndex < runCount; runIndex++, start = end) {
      end = findRunEnd(values, start, count);
      runValues[runIndex] = values[start];
      runLengths[runIndex] = (long) end - start;
    }
    output.reserveBytes(Integer.BYTES).putInt(runCount);
    packValues(runValues, runCount, output);
    packValues(runLengths, runCount, output);
  }

  private static int findRunEnd(long[] values, int start, int count) {
    if (start + 1 == count || values[start] != values[start + 1]) {
      return start + 1;
    }
    // Comparing the array with itself, shifted by one, is vectorized.
    int lastOffset = Arrays.mismatch(values, start, count - 1, values, start + 1, count);
    return lastOffset < 0 ? count : start + lastOffset + 1;
  }

  /** Reads {@code count} values into the start of {@code values}. {@code input} wraps an array. */
  static void readValues(ByteBuffer input, long[] values, int count) {
    int runCount = input.getInt();
    if (runCount == 0) {
      unpackValues(input, values, count);
      return;
    }
    checkArgument(runCount > 0 && runCount <= count, "%s runs in %s values", runCount, count);
    long[] runValues = new long[runCount];
    long[] runLengths = new long[runCount];
    unpackValues(input, runValues, runCount);
    unpackValues(input, runLengths, runCount);
    for (int runIndex = 0, start = 0; runIndex < runCount; runIndex++) {
      int end = start + (int) runLengths[runIndex];
      Arrays.fill(values, start, end, runValues[runIndex]);
      start = end;
    }
  }

  private static void packValues(long[] values, int count, GrowingBuffer output) {
    long min = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
    }
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= values[index] - min;
    }
    int shift = Long.numberOfTrailingZeros(usedBits) % Long.SIZE;
    int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits >>> shift);
    int byteCount = countBytes(count, width);
    ByteBuffer buffer = output.reserveBytes((long) PACKED_HEADER_BYTES + byteCount);
    buffer.putLong(min).put((byte) shift).put((byte) width);
    if (width == 0) {
      return;
    }
    byte[] bytes = buffer.array();
    int start = buffer.arrayOffset() + buffer.position();
    buffer.position(buffer.position() + byteCount);
    long word = 0;
    long bitIndex = 0;
    // Two narrow values are appended as one.
    int step = width <= Integer.SIZE ? 2 : 1;
    for (int index = 0; index < count; index += step) {
      long offset = (values[index] - min) >>> shift;
      if (step == 2 && index + 1 < count) {
        offset |= (values[index + 1] - min) >>> shift << width;
      }
      word |= offset << bitIndex;
      LONGS.set(bytes, start + (int) (bitIndex >>> 6) * Long.BYTES, word);
      long keptBits = ((bitIndex & 63) + (long) step * width - Long.SIZE) >> 63;
      // Two shifts, because a shift by 64 is a shift by 0.
      word = (word & keptBits) | offset >>> 1 >>> ~bitIndex;
      bitIndex += (long) step * width;
    }
    if (bitIndex >>> 6 < byteCount / Long.BYTES) {
      LONGS.set(bytes, start + byteCount - Long.BYTES, word);
    }
  }

  private static void unpackValues(ByteBuffer input, long[] values, int count) {
    long min = input.getLong();
    int shift = input.get();
    int width = input.get();
    checkArgument(width >= 0 && width <= Long.SIZE, "the bit width is %s", width);
    byte[] bytes = input.array();
    int start = input.arrayOffset() + input.position();
    int byteCount = countBytes(count, width);
    input.position(input.position() + byteCount);
    if (width == 0) {
      Arrays.fill(values, 0, count, min);
      return;
    }
    long mask = -1L >>> -width;
    int singleLoadCount =
        width > MAX_SINGLE_LOAD_WIDTH
            ? 0
            : Math.clamp((byteCount - Long.BYTES) * 8L / width, 0, count);
    for (int index = 0; index < singleLoadCount; index++) {
      long bitIndex = (long) index * width;
      long offset = (long) LONGS.get(bytes, start + (int) (bitIndex >>> 3)) >>> (bitIndex & 7);
      values[index] = min + ((offset & mask) << shift);
    }
    int lastPosition = start + byteCount - Long.BYTES;
    for (int index = singleLoadCount; index < count; index++) {
      long bitIndex = (long) index * width;
      int position = start + (int) (bitIndex >>> 6) * Long.BYTES;
      long nextWord = (long) LONGS.get(bytes, Math.min(position + Long.BYTES, lastPosition));
      long offset = ((long) LONGS.get(bytes, position) >>> bitIndex) | (nextWord << 1 << ~bitIndex);
      values[index] = min + ((offset & mask) << shift);
    }
  }

  /** Returns the size of the whole words that hold {@code count} values. */
  private static int countBytes(int count, int width) {
    return ArrayAllocator.checkLength(Math.ceilDiv((long) count * width, Long.SIZE) * Long.BYTES);
  }
}
