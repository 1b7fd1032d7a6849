package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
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

  /** Reads {@code count} values into the start of {@code values}. */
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
    long[] words = createWords(count, width);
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
      words[(int) (bitIndex >>> 6)] = word;
      long keptBits = ((bitIndex & 63) + (long) step * width - Long.SIZE) >> 63;
      // Two shifts, because a shift by 64 is a shift by 0.
      word = (word & keptBits) | offset >>> 1 >>> ~bitIndex;
      bitIndex += (long) step * width;
    }
    words[(int) (bitIndex >>> 6)] = word;
    int wordCount = countWords(count, width);
    ByteBuffer buffer = output.reserveBytes(PACKED_HEADER_BYTES + (long) wordCount * Long.BYTES);
    buffer.putLong(min).put((byte) shift).put((byte) width);
    buffer.asLongBuffer().put(words, 0, wordCount);
    buffer.position(buffer.position() + wordCount * Long.BYTES);
  }

  private static void unpackValues(ByteBuffer input, long[] values, int count) {
    long min = input.getLong();
    int shift = input.get();
    int width = input.get();
    checkArgument(width >= 0 && width <= Long.SIZE, "the bit width is %s", width);
    long[] words = createWords(count, width);
    input.asLongBuffer().get(words, 0, countWords(count, width));
    input.position(input.position() + countWords(count, width) * Long.BYTES);
    long mask = width == 0 ? 0 : -1L >>> -width;
    for (int index = 0; index < count; index++) {
      long bitIndex = (long) index * width;
      int wordIndex = (int) (bitIndex >>> 6);
      long offset = (words[wordIndex] >>> bitIndex) | (words[wordIndex + 1] << 1 << ~bitIndex);
      values[index] = min + ((offset & mask) << shift);
    }
  }

  /** Adds padding, so that every value can be accessed as two words. */
  private static long[] createWords(int count, int width) {
    return new long[countWords(count, width) + 2];
  }

  private static int countWords(int count, int width) {
    return (int) Math.ceilDiv((long) count * width, Long.SIZE);
  }
}
