package dev.cohash.engine.expression.rewrite;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.ScalarFunction.AND;
import static dev.cohash.common.plan.ScalarFunction.CASE;
import static dev.cohash.common.plan.ScalarFunction.CAST;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Folds constants, aligns scales, and expresses calls through the few that have kernels. */
public final class CallRewriter {
  private CallRewriter() {}

  public static Expression rewriteExpression(Expression expression) {
    return Expressions.transformBottomUp(
        expression, operand -> operand instanceof Call call ? rewriteCall(call) : operand);
  }

  /** Returns the index of the only argument that is not a literal, or -1. */
  public static int findOnlyVariableArgument(Call call) {
    int foundIndex = -1;
    for (int index = 0; index < call.arguments().size(); index++) {
      if (!(call.arguments().get(index) instanceof Literal)) {
        if (foundIndex >= 0) {
          return -1;
        }
        foundIndex = index;
      }
    }
    return foundIndex;
  }

  /** Returns the outermost subexpression that determines {@code call} and may have few values. */
  public static @Nullable Expression findLookupKey(Call call) {
    int index = findOnlyVariableArgument(call);
    // A key is evaluated for every row, which a later operand of a conditional must not be.
    if (index < 0 || (index > 0 && isConditional(call))) {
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

  private static boolean isConditional(Call call) {
    return switch (call.function()) {
      case CASE, COALESCE, AND, OR -> true;
      default -> false;
    };
  }

  private static Expression rewriteCall(Call call) {
    List<Expression> arguments = call.arguments();
    if (areLiterals(arguments)) {
      try {
        return new Literal(call.type(), ConstantEvaluator.evaluateConstant(call));
      } catch (SqlException _) {
        // The call remains, and fails only the rows that evaluate it.
      }
    }
    return switch (call.function()) {
      case AND -> pairRanges(call);
      case CASE -> convertResults(call);
      case COALESCE -> rewriteCoalesce(call);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          rewriteComparison(call);
      case ADD, SUBTRACT, MODULO -> alignScales(call);
      case EQUAL_ANY -> rewriteEqualAny(call);
      case ILIKE -> hasCaselessEscape(call) ? rewriteCaseInsensitiveLike(call) : call;
      case GREATEST, LEAST -> rewriteExtreme(call);
      case IS_NOT_DISTINCT -> areCheap(arguments) ? rewriteNotDistinct(call) : call;
      case CAST, EXTRACT, DATE_TRUNC, TO_CHAR -> CalendarRewriter.rewriteCall(call);
      default -> call;
    };
  }

  private static boolean areLiterals(List<Expression> expressions) {
    for (Expression expression : expressions) {
      if (!(expression instanceof Literal)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code expressions} can be repeated without exponential growth. */
  private static boolean areCheap(List<Expression> expressions) {
    return expressions.stream()
        .noneMatch(
            expression ->
                Expressions.containsMatch(
                    expression,
                    operand -> operand instanceof Call call && call.function() == CASE));
  }

  private static Expression convertValue(Expression value, DataType type) {
    return value.type().equals(type) ? value : rewriteCall(createCall(type, CAST, value));
  }

  /** Nests each two conjuncts that bound one operand, so that they compile to one range test. */
  private static Expression pairRanges(Call call) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : call.arguments()) {
      Expression previous = conjuncts.isEmpty() ? Literal.TRUE : conjuncts.getLast();
      if (LongRange.intersectRanges(LongRange.findRange(previous), LongRange.findRange(conjunct))
          == null) {
        conjuncts.add(conjunct);
      } else {
        conjuncts.set(conjuncts.size() - 1, createCall(BOOLEAN, AND, previous, conjunct));
      }
    }
    return conjuncts.size() == 1 ? conjuncts.getFirst() : new Call(BOOLEAN, AND, conjuncts);
  }

  private static Expression convertResults(Call call) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    for (int index = 0; index < arguments.size(); index++) {
      if (index % 2 == 1 || index == arguments.size() - 1) {
        arguments.set(index, convertValue(arguments.get(index), call.type()));
      }
    }
    return new Call(call.type(), CASE, arguments);
  }

  private static Expression rewriteCoalesce(Call call) {
    return areCheap(call.arguments()) ? expandCoalesce(call) : call;
  }

  /**
   * Returns the CASE that equals {@code call}, a COALESCE of rewritten arguments. It repeats them,
   * so a nested COALESCE is expanded only when its node is created.
   */
  public static Expression expandCoalesce(Call call) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments().subList(0, call.arguments().size() - 1)) {
      arguments.add(Expressions.createIsNotNull(argument));
      arguments.add(argument);
    }
    arguments.add(call.arguments().getLast());
    return convertResults(new Call(call.type(), CASE, arguments));
  }

  private static Expression rewriteExtreme(Call call) {
    if (call.type().hasLongEncoding() || call.type().kind() == TypeKind.DOUBLE) {
      return Expressions.mapOperands(call, argument -> convertValue(argument, call.type()));
    }
    if (call.arguments().size() != 2 || !areCheap(call.arguments())) {
      return call;
    }
    Expression left = convertValue(call.arguments().getFirst(), call.type());
    Expression right = convertValue(call.arguments().getLast(), call.type());
    ScalarFunction comparison =
        call.function() == ScalarFunction.GREATEST ? ScalarFunction.LESS : ScalarFunction.GREATER;
    return createCall(
        call.type(),
        CASE,
        createCall(BOOLEAN, comparison, left, right),
        right,
        Expressions.createIsNull(left),
        right,
        left);
  }

  private static Expression rewriteNotDistinct(Call call) {
    Expression left = call.arguments().getFirst();
    Expression right = call.arguments().getLast();
    Expression bothNull =
        createCall(BOOLEAN, AND, Expressions.createIsNull(left), Expressions.createIsNull(right));
    Expression equal = rewriteCall(createCall(BOOLEAN, ScalarFunction.EQUAL, left, right));
    return rewriteCoalesce(createCall(BOOLEAN, ScalarFunction.COALESCE, equal, bothNull));
  }

  /**
   * The escape character of ILIKE is case-sensitive, so LOWER must neither change nor produce it.
   */
  private static boolean hasCaselessEscape(Call call) {
    return call.arguments().size() == 2
        || (call.arguments().getLast() instanceof Literal(_, String escape)
            && escape.codePoints().noneMatch(Character::isAlphabetic));
  }

  private static Expression rewriteCaseInsensitiveLike(Call call) {
    return new Call(
        BOOLEAN,
        ScalarFunction.LIKE,
        call.arguments().stream()
            .map(text -> rewriteCall(createCall(DataType.TEXT, ScalarFunction.LOWER, text)))
            .toList());
  }

  private static Expression rewriteEqualAny(Call call) {
    if (!(call.arguments().getLast() instanceof Literal(DataType type, List<?> elements))
        || elements.isEmpty()) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments().subList(0, 1));
    for (Object element : elements) {
      arguments.add(new Literal(requireNonNull(type.elementType()), element));
    }
    return new Call(BOOLEAN, ScalarFunction.IN, arguments);
  }

  /** A range test takes a constant of any scale, so casts that only widen the operand are moot. */
  private static Expression rewriteComparison(Call call) {
    if (!call.arguments().getFirst().type().kind().isNumber()) {
      return call;
    }
    Call stripped =
        (Call)
            Expressions.mapOperands(
                call,
                operand ->
                    operand.type().kind().isFloatingPoint()
                        ? operand
                        : Expressions.stripLosslessCasts(operand));
    return LongRange.findRange(stripped) != null ? stripped : alignScales(call);
  }

  private static Call alignScales(Call call) {
    DataType left = call.arguments().getFirst().type();
    DataType right = call.arguments().getLast().type();
    boolean areFixedScale =
        left.kind().isNumber() && left.hasLongEncoding() && right.hasLongEncoding();
    if (!areFixedScale || left.scale() == right.scale()) {
      return call;
    }
    int scale = Math.max(left.scale(), right.scale());
    DataType type = DataType.createNumeric(DataType.UNSPECIFIED, scale);
    return (Call)
        Expressions.mapOperands(
            call,
            operand ->
                operand.type().kind() == TypeKind.NUMERIC && operand.type().scale() == scale
                    ? operand
                    : convertValue(operand, type));
  }
}
