package dev.cohash.engine.expression.conditional;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.GatherKernels;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A CASE whose results are text literals: the index of a row's branch is its dictionary code. */
public final class TextCaseNode extends Node {
  private final Node branchIndexes;

  /** One row per branch. */
  private final TextVector texts;

  public TextCaseNode(NodeFactory factory, Call call) {
    super(factory.getCursor());
    List<Expression> arguments = new ArrayList<>(call.arguments());
    VectorBuilder builder = new VectorBuilder(call.type());
    for (int branch = 0; branch <= arguments.size() / 2; branch++) {
      int index = CaseNode.getResultIndex(call, branch);
      builder.appendValue(
          ((Literal) arguments.set(index, Expressions.createBigint(branch))).value());
    }
    texts = (TextVector) builder.build();
    branchIndexes = factory.getFusedNode(new Call(DataType.BIGINT, ScalarFunction.CASE, arguments));
  }

  public static boolean acceptsCall(Call call) {
    return call.type().kind().isText()
        && IntStream.rangeClosed(0, call.arguments().size() / 2)
            .allMatch(
                branch ->
                    call.arguments().get(CaseNode.getResultIndex(call, branch)) instanceof Literal);
  }

  @Override
  protected Vector computeVector(int rowCount) {
    Offsets offsets = branchIndexes.findOffsets();
    int[] codes =
        offsets != null && offsets.min() == 0 ? offsets.values() : narrowBranches(rowCount);
    return new TextVector(
        codes,
        GatherKernels.gatherNulls(texts.nulls(), codes, rowCount, buffers),
        texts.dictionary());
  }

  private int[] narrowBranches(int rowCount) {
    long[] branches = ((LongVector) evaluateOperand(branchIndexes)).values();
    return Offsets.narrowValues(
            new LongVector(branches, null, 0, Integer.MAX_VALUE),
            rowCount,
            buffers.getInts(rowCount))
        .values();
  }
}
