package dev.cohash.engine.expression.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.scalar.LikePattern;
import java.util.Arrays;

/** LIKE with a constant pattern. */
public final class LikeNode extends Node {
  /** A chunk of shorter values is matched within milliseconds. */
  private static final int MAX_UNCHECKED_BYTE_COUNT = 256;

  private static final int MIN_SEARCHED_BYTE_COUNT = 3;

  /** The worst case of a search is proportional to this. */
  private static final int MAX_SEARCHED_BYTE_COUNT = 16;

  private final Node operand;
  private final LikePattern pattern;

  /** Has one character per byte. */
  private final String requiredBytes;

  public LikeNode(Node operand, LikePattern pattern) {
    super(operand.cursor);
    this.operand = operand;
    this.pattern = pattern;
    requiredBytes = new String(pattern.findRequiredBytes(MAX_SEARCHED_BYTE_COUNT), ISO_8859_1);
  }

  @Override
  protected Vector computeVector(int rowCount) {
    TextVector input = (TextVector) evaluateOperand(operand);
    TextDictionary dictionary = input.dictionary();
    long[] result = buffers.getLongs(rowCount);
    boolean[] matchesByCode =
        requiredBytes.length() >= MIN_SEARCHED_BYTE_COUNT
                && !pattern.hasLiteralPrefix()
                && dictionary.getEntryCount() / 2 <= rowCount
            ? searchEntries(dictionary)
            : null;
    int[] codes = input.codes();
    boolean[] nulls = input.nulls();
    for (int row = 0; row < rowCount; row++) {
      boolean matches =
          (nulls == null || !nulls[row])
              && (matchesByCode == null
                  ? matchesEntry(dictionary, codes[row])
                  : matchesByCode[codes[row]]);
      result[row] = matches ? 1 : 0;
    }
    return new LongVector(result, nulls, 0, 1);
  }

  /** Searches the bytes of all entries at once, which the JDK does with SIMD instructions. */
  private boolean[] searchEntries(TextDictionary dictionary) {
    int entryCount = dictionary.getEntryCount();
    boolean[] matches = buffers.getFlags(entryCount);
    Arrays.fill(matches, 0, entryCount, false);
    buffers.reserveResultBytes(dictionary.getStart(entryCount));
    String bytes =
        new String(dictionary.getBytes(), 0, dictionary.getStart(entryCount), ISO_8859_1);
    for (int code = 0; code < entryCount; code++) {
      int offset = bytes.indexOf(requiredBytes, dictionary.getStart(code));
      if (offset < 0) {
        break;
      }
      while (dictionary.getEnd(code) <= offset) {
        code++;
      }
      matches[code] = matchesEntry(dictionary, code);
    }
    return matches;
  }

  private boolean matchesEntry(TextDictionary dictionary, int code) {
    int start = dictionary.getStart(code);
    int end = dictionary.getEnd(code);
    if (end - start > MAX_UNCHECKED_BYTE_COUNT) {
      Checkpoints.passCheckpoint();
    }
    return pattern.matchesBytes(dictionary.getBytes(), start, end);
  }
}
