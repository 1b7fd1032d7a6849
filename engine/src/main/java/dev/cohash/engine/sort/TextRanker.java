package dev.cohash.engine.sort;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.vector.TextDictionary;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Ranks dictionary entries in byte order. It sorts longs that hold four bytes of an entry and its
 * code, and then each run of ties by the next four.
 */
final class TextRanker {
  private static final int CODE_BIT_COUNT = 31;
  private static final int DIGIT_BYTE_COUNT = 4;

  /** A byte counts as its value plus 1, and the end of an entry as 0. */
  private static final int RADIX = 257;

  /** The positions {@code [start, end)}, whose entries agree in their first {@code depth} bytes. */
  private record Ties(int start, int end, int depth) {}

  private TextRanker() {}

  /** Returns, at each of {@code codes}, the number of those entries that are less than its own. */
  static long[] rankEntries(TextDictionary dictionary, int[] codes) {
    long[] ranks = new long[dictionary.getEntryCount()];
    long[] keys = Arrays.stream(codes).asLongStream().toArray();
    Deque<Ties> pending = new ArrayDeque<>();
    pending.push(new Ties(0, keys.length, 0));
    while (!pending.isEmpty()) {
      Checkpoints.passCheckpoint();
      Ties ties = pending.pop();
      for (int position = ties.start; position < ties.end; position++) {
        keys[position] = createKey(dictionary, getCode(keys[position]), ties.depth);
      }
      Arrays.sort(keys, ties.start, ties.end);
      for (int start = ties.start, end; start < ties.end; start = end) {
        for (end = start;
            end < ties.end && (keys[end] ^ keys[start]) >>> CODE_BIT_COUNT == 0;
            end++) {
          ranks[getCode(keys[end])] = start;
        }
        int code = getCode(keys[start]);
        int nextDepth = ties.depth + DIGIT_BYTE_COUNT;
        if (end - start > 1 && dictionary.getEnd(code) - dictionary.getStart(code) >= nextDepth) {
          pending.push(new Ties(start, end, nextDepth));
        }
      }
    }
    return ranks;
  }

  private static long createKey(TextDictionary dictionary, int code, int depth) {
    byte[] bytes = dictionary.getBytes();
    int start = dictionary.getStart(code) + depth;
    int length = dictionary.getEnd(code) - start;
    long digit = 0;
    for (int index = 0; index < DIGIT_BYTE_COUNT; index++) {
      digit = digit * RADIX + (index < length ? Byte.toUnsignedInt(bytes[start + index]) + 1 : 0);
    }
    return (digit << CODE_BIT_COUNT | code) ^ Long.MIN_VALUE;
  }

  private static int getCode(long key) {
    return (int) key & Integer.MAX_VALUE;
  }
}
