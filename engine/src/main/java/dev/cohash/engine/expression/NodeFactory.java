package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates one node for each distinct subexpression that {@link CallRewriter} has produced. */
final class NodeFactory {
  private final BatchCursor cursor = new BatchCursor();
  private final Map<Expression, Node> nodes = new HashMap<>();
  private final Map<Node, Node> fusedNodes = new HashMap<>();
  private final List<Variable> layout;
  private final int maxKeyCount;

  NodeFactory(List<Variable> layout) {
    this(layout, Integer.MAX_VALUE);
  }

  /** The function of a lookup may use only lookups with fewer keys, at most {@code maxKeyCount}. */
  NodeFactory(List<Variable> layout, int maxKeyCount) {
    this.layout = layout;
    this.maxKeyCount = maxKeyCount;
  }

  BatchCursor getCursor() {
    return cursor;
  }

  Node getNode(Expression expression) {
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

  /** Like {@link #getNode}, for a consumer that cannot include the node in a loop of its own. */
  Node getFusedNode(Expression expression) {
    Node node = getNode(expression);
    return expression instanceof Call && expression.type().hasLongEncoding()
        ? fusedNodes.computeIfAbsent(node, FusedNode::new)
        : node;
  }

  /** Returns the outermost subexpression that determines {@code call} and may have few values. */
  static @Nullable Expression findLookupKey(Call call) {
    int index = CallRewriter.findOnlyVariableArgument(call);
    if (index < 0) {
      return null;
    }
    Expression operand = call.arguments().get(index);
    TypeKind kind = operand.type().kind();
    if (kind.isText()
        || (operand.type().hasLongEncoding()
            && kind != TypeKind.TIMESTAMP
            && kind != TypeKind.TIMESTAMPTZ)) {
      return operand;
    }
    return operand instanceof Call inner ? findLookupKey(inner) : null;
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
    if (maxKeyCount > 0 && call.function() != ScalarFunction.IS_NULL) {
      List<Variable> variables = List.copyOf(Expressions.getVariables(call));
      if (!variables.isEmpty()
          && variables.size() <= maxKeyCount
          && variables.stream().allMatch(variable -> variable.type().kind().isText())) {
        return new DictionaryLookupNode(
            variables.stream().map(this::getNode).toList(), call, variables);
      }
    }
    Expression key = maxKeyCount > 0 ? findLookupKey(call) : null;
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
