package dev.cohash.engine.expression.text;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.NodeFactory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * LOWER or UPPER. It maps the ASCII letters of a whole dictionary, eight bytes at a time, and
 * decodes only the rows with other characters.
 */
public final class LetterCaseNode extends CallNode {
  private static final int MAX_ENTRIES_PER_ROW = 8;
  private static final int LETTER_COUNT = 26;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public LetterCaseNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    TextVector input = (TextVector) evaluateArgument(0);
    TextDictionary source = input.dictionary();
    int entryCount = source.getEntryCount();
    if (entryCount == 0 || entryCount / MAX_ENTRIES_PER_ROW > rowCount) {
      return null;
    }
    int[] offsets = new int[entryCount + 1];
    for (int code = 0; code <= entryCount; code++) {
      offsets[code] = source.getStart(code);
    }
    buffers.reserveResultBytes(offsets[entryCount] + (long) entryCount * Integer.BYTES);
    byte[] bytes =
        Arrays.copyOf(
            source.getBytes(), Math.ceilDiv(offsets[entryCount], Long.BYTES) * Long.BYTES);
    boolean isAscii = mapAsciiLetters(bytes, call.function() == ScalarFunction.LOWER ? 'A' : 'a');
    return isAscii || mapOtherRows(input, rowCount, offsets, bytes)
        ? new TextVector(
            input.codes(), input.nulls(), new TextDictionary(bytes, offsets, entryCount))
        : null;
  }

  /**
   * Changes the case of the letters from {@code firstLetter} on; returns whether all bytes are
   * ASCII.
   */
  private static boolean mapAsciiLetters(byte[] bytes, char firstLetter) {
    long lowerAddend = (0x80 - firstLetter) * LOW_BITS;
    long upperAddend = lowerAddend - LETTER_COUNT * LOW_BITS;
    long allBits = 0;
    for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
      long word = (long) LONGS.get(bytes, offset);
      long lowBits = word & ~HIGH_BITS;
      long isLetter = (lowBits + lowerAddend) & ~(lowBits + upperAddend) & ~word & HIGH_BITS;
      LONGS.set(bytes, offset, word ^ (isLetter >>> 2));
      allBits |= word;
    }
    return (allBits & HIGH_BITS) == 0;
  }

  /** Overwrites the rows that are not ASCII; returns false if the byte count of one changes. */
  private boolean mapOtherRows(TextVector input, int rowCount, int[] offsets, byte[] bytes) {
    for (int row = 0; row < rowCount; row++) {
      int code = input.codes()[row];
      if (!input.isNull(row)
          && !isAscii(bytes, offsets[code], offsets[code + 1])
          && computeRow(row) instanceof String text) {
        byte[] mapped = text.getBytes(StandardCharsets.UTF_8);
        if (mapped.length != offsets[code + 1] - offsets[code]) {
          return false;
        }
        System.arraycopy(mapped, 0, bytes, offsets[code], mapped.length);
      }
    }
    return true;
  }

  private static boolean isAscii(byte[] bytes, int start, int end) {
    int allBits = 0;
    for (int offset = start; offset < end; offset++) {
      allBits |= bytes[offset];
    }
    return allBits >= 0;
  }
}
