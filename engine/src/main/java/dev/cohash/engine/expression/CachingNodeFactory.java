package dev.cohash.engine.expression;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.graph.BatchCursor;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.ColumnNode;
import dev.cohash.engine.expression.graph.ConstantNode;
import dev.cohash.engine.expression.graph.FusedNode;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.predicate.ConnectiveNode;
import dev.cohash.engine.expression.predicate.HasErrorNode;
import dev.cohash.engine.expression.predicate.RangeNode;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import dev.cohash.engine.expression.rewrite.LongRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates one node for each distinct subexpression that {@link CallRewriter} has produced. */
final class CachingNodeFactory implements NodeFactory {
  private final BatchCursor cursor = new BatchCursor();
  private final Map<Expression, Node> nodes = new HashMap<>();
  private final Map<Node, Node> fusedNodes = new HashMap<>();
  private final List<Variable> layout;
  private final int maxKeyCount;

  CachingNodeFactory(List<Variable> layout) {
    this(layout, Integer.MAX_VALUE);
  }

  /** The function of a lookup may use only lookups with fewer keys, at most {@code maxKeyCount}. */
  CachingNodeFactory(List<Variable> layout, int maxKeyCount) {
    this.layout = layout;
    this.maxKeyCount = maxKeyCount;
  }

  @Override
  public BatchCursor getCursor() {
    return cursor;
  }

  @Override
  public Node getNode(Expression expression) {
    Node node = nodes.get(expression);
    if (node == null) {
      node =
          switch (expression) {
            case Variable variable -> new ColumnNode(cursor, findColumnIndex(variable));
            case Literal literal -> new ConstantNode(cursor, literal);
            case Call call -> createCallNode(call);
            default -> throw new IllegalArgumentException("unplanned subquery " + expression);
          };
      nodes.put(expression, node);
    }
    return node;
  }

  @Override
  public Node getFusedNode(Expression expression) {
    Node node = getNode(expression);
    return expression instanceof Call && expression.type().hasLongEncoding()
        ? fusedNodes.computeIfAbsent(node, FusedNode::new)
        : node;
  }

  private int findColumnIndex(Variable variable) {
    for (int index = 0; index < layout.size(); index++) {
      if (layout.get(index).id() == variable.id()) {
        return index;
      }
    }
    throw new IllegalArgumentException(variable + " is not in the layout " + layout);
  }

  private Node createCallNode(Call call) {
    if (call.function() == ScalarFunction.COALESCE) {
      return getNode(CallRewriter.expandCoalesce(call));
    }
    // A lookup would raise the errors of its key.
    if (call.function() == ScalarFunction.HAS_ERROR) {
      return new HasErrorNode(getNode(call.arguments().getFirst()));
    }
    if (maxKeyCount > 0 && call.function() != ScalarFunction.IS_NULL) {
      List<Variable> variables = List.copyOf(Expressions.getVariables(call));
      if (!variables.isEmpty()
          && variables.size() <= maxKeyCount
          && variables.stream().allMatch(variable -> variable.type().kind().isText())) {
        return new DictionaryLookupNode(
            variables.stream().map(this::getNode).toList(), call, variables);
      }
    }
    Expression key = maxKeyCount > 0 ? CallRewriter.findLookupKey(call) : null;
    LongRange range = LongRange.findRange(call);
    if (range != null) {
      return new RangeNode(this, range, createUnmergedNode(call));
    }
    if (key != null && (key.type().kind().isText() || isCostly(call))) {
      return createLookup(call, key);
    }
    Node kernel = KernelSelector.createKernel(this, call);
    if (kernel != null) {
      return kernel;
    }
    return key == null ? new CallNode(this, call) : createLookup(call, key);
  }

  /**
   * Returns whether a table beats the kernel of {@code call}, given that its results are unboxed.
   */
  private static boolean isCostly(Call call) {
    return !call.type().equals(DataType.NUMERIC)
        && switch (call.function()) {
          case LN, LOG10, EXP, POWER, CBRT -> true;
          case CAST, ROUND, FLOOR, CEIL ->
              call.arguments().getFirst().type().equals(DataType.NUMERIC);
          default -> false;
        };
  }

  private Node createUnmergedNode(Call call) {
    return call.function() == ScalarFunction.AND
        ? new ConnectiveNode(cursor, call.arguments().stream().map(this::getNode).toList(), 0)
        : new CallNode(this, call);
  }

  private Node createLookup(Call call, Expression key) {
    Variable parameter = new Variable(-1, "key", key.type());
    Expression function =
        Expressions.transformBottomUp(call, operand -> operand.equals(key) ? parameter : operand);
    return key.type().kind().isText()
        ? new DictionaryLookupNode(List.of(getNode(key)), function, List.of(parameter))
        : new RangeLookupNode(getFusedNode(key), function, parameter);
  }
}
