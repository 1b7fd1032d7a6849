package dev.cohash.engine.expression.graph;

import dev.cohash.common.plan.Literal;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Term;
import org.jspecify.annotations.Nullable;

/** A literal as a vector, filled once, for the kernels that have no form for a scalar operand. */
public final class ConstantNode extends Node {
  private final Literal literal;
  private @Nullable Vector filled;
  private @Nullable Vector singleRow;
  private int filledCount;

  public ConstantNode(BatchCursor cursor, Literal literal) {
    super(cursor);
    this.literal = literal;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    if (singleRow == null) {
      VectorBuilder builder = new VectorBuilder(literal.type());
      builder.appendValue(literal.value());
      singleRow = builder.build();
    }
    if (filled == null || filledCount < rowCount) {
      filledCount = Buffers.getCapacity(rowCount);
      filled = GatherKernels.gatherRows(singleRow, new int[filledCount], filledCount, buffers);
    }
    return filled;
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Object value = literal.value();
    if (value == null) {
      return literal.type().hasLongEncoding() ? new Formula(Term.ZERO, Term.ONE, 0, 0) : null;
    }
    if (!LongEncoding.canEncode(literal.type(), value)) {
      return null;
    }
    long encoded = LongEncoding.encodeValue(literal.type(), value);
    return new Formula(Term.loadParameter(encoded), null, encoded, encoded);
  }
}
