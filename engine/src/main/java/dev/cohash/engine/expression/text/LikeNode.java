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
      Checkpoints.passCheckpoint();
      int code = input.codes()[rowIndex];
      boolean matches =
          !input.isNull(rowIndex)
              && pattern.matchesBytes(
                  dictionary.getBytes(), dictionary.getStart(code), dictionary.getEnd(code));
      result[rowIndex] = matches ? 1 : 0;
    }
    return new LongVector(result, input.nulls(), 0, 1);
  }
}
