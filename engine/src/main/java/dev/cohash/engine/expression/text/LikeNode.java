package dev.cohash.engine.expression.text;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.scalar.LikePattern;

/** LIKE with a constant pattern. */
public final class LikeNode extends Node {
  /** A chunk of shorter values is matched within milliseconds. */
  private static final int MAX_UNCHECKED_BYTE_COUNT = 256;

  private final Node operand;
  private final LikePattern pattern;

  public LikeNode(Node operand, LikePattern pattern) {
    super(operand.cursor);
    this.operand = operand;
    this.pattern = pattern;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    TextVector input = (TextVector) evaluateOperand(operand);
    TextDictionary dictionary = input.dictionary();
    long[] result = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (input.isNull(rowIndex)) {
        result[rowIndex] = 0;
        continue;
      }
      int start = dictionary.getStart(input.codes()[rowIndex]);
      int end = dictionary.getEnd(input.codes()[rowIndex]);
      if (end - start > MAX_UNCHECKED_BYTE_COUNT) {
        Checkpoints.passCheckpoint();
      }
      result[rowIndex] = pattern.matchesBytes(dictionary.getBytes(), start, end) ? 1 : 0;
    }
    return new LongVector(result, input.nulls(), 0, 1);
  }
}
