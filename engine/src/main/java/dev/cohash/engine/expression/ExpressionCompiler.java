package dev.cohash.engine.expression;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.kernel.Kernels;
import java.util.List;

/**
 * Compiles expressions over the columns in {@code layout} to vectorized evaluators. {@link
 * CallRewriter} normalizes an expression, {@link NodeFactory} makes a graph of {@link Node}s of it,
 * and {@link KernelSelector} chooses each node's loop. No code is generated.
 */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static Projection compileProjection(
      List<? extends Expression> expressions, List<Variable> layout) {
    NodeFactory factory = new NodeFactory(layout);
    Node[] roots = new Node[expressions.size()];
    for (int index = 0; index < roots.length; index++) {
      roots[index] = factory.getNode(CallRewriter.rewriteExpression(expressions.get(index)));
    }
    return new CompiledProjection(factory.getCursor(), roots);
  }

  public static RowPredicate compilePredicate(Expression condition, List<Variable> layout) {
    return new CompiledPredicate(compileProjection(List.of(condition), layout), new Buffers());
  }

  private record CompiledProjection(BatchCursor cursor, Node[] roots) implements Projection {
    @Override
    public void bindRows(ColumnSource source, int rowCount) {
      cursor.bindRows(source, rowCount);
    }

    @Override
    public Vector evaluateColumn(int expressionIndex) {
      return roots[expressionIndex].evaluateOrThrow();
    }
  }

  private record CompiledPredicate(Projection projection, Buffers buffers) implements RowPredicate {
    @Override
    public int selectRows(ColumnSource source, int rowCount, int[] selection) {
      projection.bindRows(source, rowCount);
      LongVector condition = (LongVector) projection.evaluateColumn(0);
      if (condition.max() == 0) {
        return 0;
      }
      long[] flags = LongKernels.findTrueRows(condition, rowCount, buffers);
      return Kernels.getCurrent().selectRange(flags, 1, 1, rowCount, selection);
    }
  }
}
