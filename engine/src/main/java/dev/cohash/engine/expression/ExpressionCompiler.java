package dev.cohash.engine.expression;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.expression.graph.BatchCursor;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.FusedNode;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compiles expressions over the columns in {@code layout} to vectorized evaluators. {@link
 * CallRewriter} normalizes an expression, {@link NodeFactory} makes a graph of {@link Node}s of it,
 * and {@link KernelSelector} chooses each node's loop. On large inputs, a {@link FusedNode}
 * replaces those loops by a generated one.
 */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static Projection compileProjection(
      List<? extends Expression> expressions, List<Variable> layout) {
    NodeFactory factory = new CachingNodeFactory(layout);
    Node[] roots = new Node[expressions.size()];
    for (int index = 0; index < roots.length; index++) {
      roots[index] = factory.getFusedNode(CallRewriter.rewriteExpression(expressions.get(index)));
    }
    return new CompiledProjection(factory.getCursor(), roots);
  }

  public static RowPredicate compilePredicate(Expression condition, List<Variable> layout) {
    NodeFactory factory = new CachingNodeFactory(layout);
    return new CompiledPredicate(
        new FusedNode(
            new TrueRowsNode(factory.getNode(CallRewriter.rewriteExpression(condition)))));
  }

  /** Compiles an expression for few rows, without generated loops. */
  public static Node compileNode(Expression expression, List<Variable> layout) {
    return new CachingNodeFactory(layout).getNode(CallRewriter.rewriteExpression(expression));
  }

  /** Compiles expressions for a consumer that generates its own loops from their formulas. */
  public static FormulaGraph compileFormulas(List<Expression> expressions, List<Variable> layout) {
    NodeFactory factory = new CachingNodeFactory(layout);
    return new FormulaGraph(
        factory.getCursor(),
        expressions.stream().map(CallRewriter::rewriteExpression).map(factory::getNode).toList());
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

    @Override
    public @Nullable Offsets findOffsets(int expressionIndex) {
      return roots[expressionIndex].findOffsets();
    }

    @Override
    public @Nullable Codes findCodes(int expressionIndex) {
      return roots[expressionIndex].findCodes();
    }
  }

  private record CompiledPredicate(Node root) implements RowPredicate {
    @Override
    public void selectRows(ColumnSource source, int rowCount, RowSelection selection) {
      root.cursor.bindRows(source, rowCount);
      Offsets flags = root.findOffsets();
      if (flags == null) {
        selection.selectRange((LongVector) root.evaluateOrThrow(), 1, 1, rowCount);
      } else {
        selection.selectEqual(flags.values(), (int) (1 - flags.min()), rowCount);
      }
    }
  }
}
