package dev.cohash.engine.expression.text;

import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.scalar.LikePattern;
import dev.cohash.engine.expression.scalar.TextLimit;

/** The characters of a text at constant positions, copied without decoding them. */
public final class SubstringNode extends Node {
  private final Node operand;
  private final long skippedCount;
  private final long length;
  private final Buffers startBuffers = new Buffers();

  public SubstringNode(Node operand, long skippedCount, long length) {
    super(operand.cursor);
    this.operand = operand;
    this.skippedCount = skippedCount;
    this.length = length;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    TextVector input = (TextVector) evaluateOperand(operand);
    TextDictionary dictionary = input.dictionary();
    byte[] source = dictionary.getBytes();
    int[] starts = startBuffers.getInts(rowCount);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      int start = input.isNull(row) ? 0 : dictionary.getStart(input.codes()[row]);
      int end = input.isNull(row) ? 0 : dictionary.getEnd(input.codes()[row]);
      starts[row] = skipCharacters(source, start, end, skippedCount);
      long totalSize =
          (long) offsets[row] + skipCharacters(source, starts[row], end, length) - starts[row];
      TextLimit.checkLength(totalSize);
      offsets[row + 1] = (int) totalSize;
    }
    buffers.reserveResultBytes(offsets[rowCount]);
    byte[] bytes = new byte[offsets[rowCount]];
    int[] codes = buffers.getInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(source, starts[row], bytes, offsets[row], offsets[row + 1] - offsets[row]);
      codes[row] = row;
    }
    return new TextVector(codes, input.nulls(), new TextDictionary(bytes, offsets, rowCount));
  }

  private static int skipCharacters(byte[] bytes, int start, int end, long count) {
    int index = count < (long) end - start ? start : end;
    for (int skipped = 0; skipped < count && index < end; skipped++) {
      index = LikePattern.skipCharacter(bytes, index, end);
    }
    return index;
  }
}
