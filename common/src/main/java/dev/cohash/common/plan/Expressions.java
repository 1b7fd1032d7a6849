package dev.cohash.common.plan;

import static dev.cohash.common.plan.Call.createCall;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Builds, inspects and rewrites expressions. The builders insert PostgreSQL's implicit casts,
 * except those to timestamptz, which need a time zone and are the caller's job.
 */
public final class Expressions {
  private Expressions() {}

  public static Literal createNull(DataType type) {
    return new Literal(type, null);
  }

  public static Literal createBigint(long value) {
    return new Literal(DataType.BIGINT, value);
  }

  public static Literal createDouble(double value) {
    return new Literal(DataType.DOUBLE, value);
  }

  /** Returns the flattened conjunction of {@code operands}: TRUE if there is none. */
  public static Expression createAnd(Collection<? extends Expression> operands) {
    return createConnective(ScalarFunction.AND, Literal.TRUE, Literal.FALSE, operands);
  }

  public static Expression createAnd(Expression... operands) {
    return createAnd(Arrays.asList(operands));
  }

  /** Returns the flattened disjunction of {@code operands}: FALSE if there is none. */
  public static Expression createOr(Collection<? extends Expression> operands) {
    return createConnective(ScalarFunction.OR, Literal.FALSE, Literal.TRUE, operands);
  }

  public static Expression createOr(Expression... operands) {
    return createOr(Arrays.asList(operands));
  }

  public static Expression createNot(Expression operand) {
    return createCall(DataType.BOOLEAN, ScalarFunction.NOT, operand);
  }

  public static Expression createIsNull(Expression operand) {
    return createCall(DataType.BOOLEAN, ScalarFunction.IS_NULL, operand);
  }

  public static Expression createIsNotNull(Expression operand) {
    return createNot(createIsNull(operand));
  }

  /** Returns {@code value}, or NULL without evaluating it for a row that {@code filter} rejects. */
  public static Expression createGuardedValue(@Nullable Expression filter, Expression value) {
    return filter == null ? value : createCase(filter, value, createNull(value.type()));
  }

  /** Returns {@code CASE WHEN condition THEN result ELSE otherwise END}, in the common type. */
  public static Expression createCase(
      Expression condition, Expression result, Expression otherwise) {
    DataType type = getCommonType("CASE", List.of(result, otherwise));
    return createCall(
        type, ScalarFunction.CASE, condition, coerceTo(result, type), coerceTo(otherwise, type));
  }

  /** Returns COALESCE, GREATEST or LEAST of {@code operands}, in their common type. */
  public static Expression createSelection(ScalarFunction function, List<Expression> operands) {
    DataType type = getCommonType(function.name(), operands);
    return new Call(
        type, function, operands.stream().map(operand -> coerceTo(operand, type)).toList());
  }

  public static Expression createCoalesce(Expression... operands) {
    return createSelection(ScalarFunction.COALESCE, List.of(operands));
  }

  /** Returns {@code operand} as exactly {@code type}. */
  public static Expression createCast(Expression operand, DataType type) {
    if (operand.type().equals(type)) {
      return operand;
    }
    return operand instanceof Literal literal && literal.value() == null
        ? createNull(type)
        : createCall(type, ScalarFunction.CAST, operand);
  }

  /** Returns {@code value} without its trailing spaces, as text. */
  public static Expression createTrimmedKey(Expression value) {
    return createCast(createCast(value, DataType.createChar(DataType.UNSPECIFIED)), DataType.TEXT);
  }

  /** Like {@link #createCast}, but omits a cast that would change only a length limit. */
  public static Expression coerceTo(Expression operand, DataType type) {
    return CommonTypes.isSameRepresentation(operand.type(), type)
        ? operand
        : createCast(operand, type);
  }

  /** Returns a comparison, or IS_NOT_DISTINCT; SQLSTATE 42883 if the types are not comparable. */
  public static Expression createComparison(
      ScalarFunction comparison, Expression left, Expression right) {
    DataType type = getOperandType(comparison, left, right);
    return createCall(
        DataType.BOOLEAN, comparison, coerceOperand(left, type), coerceOperand(right, type));
  }

  /** Returns ADD, SUBTRACT, MULTIPLY, DIVIDE or MODULO of two numbers. */
  public static Expression createArithmetic(
      ScalarFunction operator, Expression left, Expression right) {
    DataType type = getOperandType(operator, left, right);
    if (!type.kind().isNumber()
        || (operator == ScalarFunction.MODULO && type.kind().isFloatingPoint())) {
      throw createUndefinedOperatorError(operator, left, right);
    }
    DataType resultType = type;
    if (type.kind() == TypeKind.NUMERIC) {
      int scale = type.scale();
      if (operator == ScalarFunction.DIVIDE) {
        scale = DataType.UNSPECIFIED;
      } else if (operator == ScalarFunction.MULTIPLY && scale != DataType.UNSPECIFIED) {
        scale = left.type().scale() + right.type().scale();
      }
      resultType = DataType.createNumeric(DataType.UNSPECIFIED, scale);
    }
    return createCall(resultType, operator, coerceOperand(left, type), coerceOperand(right, type));
  }

  /** Returns the common type of {@code operands}; SQLSTATE 42804, naming {@code construct}. */
  public static DataType getCommonType(String construct, List<Expression> operands) {
    DataType type = operands.getFirst().type();
    for (Expression operand : operands) {
      DataType previous = type;
      type =
          CommonTypes.findCommonType(previous, operand.type())
              .orElseThrow(
                  () ->
                      new SqlException(
                          SqlState.DATATYPE_MISMATCH,
                          "%s types %s and %s cannot be matched"
                              .formatted(
                                  construct,
                                  previous.kind().getSqlName(),
                                  operand.type().kind().getSqlName())));
    }
    return type;
  }

  /** Returns the operands of nested ANDs; none for TRUE. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    List<Expression> conjuncts = new ArrayList<>();
    collectOperands(ScalarFunction.AND, Literal.TRUE, predicate, conjuncts);
    return conjuncts;
  }

  /** Returns the operands of nested ORs; none for FALSE. */
  public static List<Expression> splitDisjuncts(Expression predicate) {
    List<Expression> disjuncts = new ArrayList<>();
    collectOperands(ScalarFunction.OR, Literal.FALSE, predicate, disjuncts);
    return disjuncts;
  }

  /**
   * Returns the variables that {@code expression} reads, including its subqueries' correlations.
   */
  public static Set<Variable> getVariables(Expression expression) {
    Set<Variable> variables = new LinkedHashSet<>();
    collectVariables(expression, variables);
    return variables;
  }

  /** Adds the result of {@link #getVariables} to {@code variables}. */
  public static void collectVariables(Expression expression, Set<Variable> variables) {
    if (expression instanceof Variable variable) {
      variables.add(variable);
    }
    for (Expression operand : getOperands(expression)) {
      collectVariables(operand, variables);
    }
    if (expression instanceof Subquery subquery) {
      variables.addAll(Plans.getFreeVariables(subquery.plan()));
    }
  }

  /** Returns whether {@code matcher} accepts a subexpression outside the plans of subqueries. */
  public static boolean containsMatch(Expression expression, Predicate<Expression> matcher) {
    if (matcher.test(expression)) {
      return true;
    }
    for (Expression operand : getOperands(expression)) {
      if (containsMatch(operand, matcher)) {
        return true;
      }
    }
    return false;
  }

  /** Replaces variables, also within the expressions of subqueries. */
  public static Expression substituteVariables(
      Expression expression, Map<Variable, ? extends Expression> replacements) {
    return transformBottomUp(
        expression,
        operand ->
            switch (operand) {
              case Variable variable -> {
                Expression replacement = replacements.get(variable);
                yield replacement == null ? variable : replacement;
              }
              case Subquery subquery ->
                  subquery.replacePlan(Plans.substituteVariables(subquery.plan(), replacements));
              case Literal _, Call _ -> operand;
            });
  }

  /** Applies {@code rewrite} to each subexpression outside subquery plans, operands first. */
  public static Expression transformBottomUp(
      Expression expression, UnaryOperator<Expression> rewrite) {
    return rewrite.apply(mapOperands(expression, operand -> transformBottomUp(operand, rewrite)));
  }

  /** Applies {@code mapper} to the plan of each subquery of {@code expression}. */
  public static Expression mapSubqueryPlans(Expression expression, UnaryOperator<PlanNode> mapper) {
    return transformBottomUp(
        expression,
        operand ->
            operand instanceof Subquery subquery
                ? subquery.replacePlan(mapper.apply(subquery.plan()))
                : operand);
  }

  /** Applies {@code rewrite} to the direct operands; returns the same object if none changes. */
  public static Expression mapOperands(Expression expression, UnaryOperator<Expression> rewrite) {
    List<Expression> operands = getOperands(expression);
    if (operands.isEmpty()) {
      return expression;
    }
    List<Expression> rewritten = new ArrayList<>(operands.size());
    for (Expression operand : operands) {
      rewritten.add(rewrite.apply(operand));
    }
    if (rewritten.equals(operands)) {
      return expression;
    }
    return switch (expression) {
      case Call call -> new Call(call.type(), call.function(), List.copyOf(rewritten));
      case Subquery.Any any ->
          new Subquery.Any(List.copyOf(rewritten), any.comparison(), any.plan());
      default -> expression;
    };
  }

  /** Returns the arguments of a call, or the operands of an ANY subquery. */
  public static List<Expression> getOperands(Expression expression) {
    Checkpoints.passCheckpoint(); // Shared operands can make a traversal exponential.
    return switch (expression) {
      case Call call -> call.arguments();
      case Subquery.Any any -> any.operands();
      default -> List.of();
    };
  }

  /** Returns {@code expression} without outer casts that keep every value. */
  public static Expression stripLosslessCasts(Expression expression) {
    return expression instanceof Call call
            && call.function() == ScalarFunction.CAST
            && CommonTypes.isLosslessCast(call.arguments().getFirst().type(), call.type())
        ? stripLosslessCasts(call.arguments().getFirst())
        : expression;
  }

  /** Casts an operand only as far as {@link ScalarFunction} requires, and keeps its own scale. */
  private static Expression coerceOperand(Expression operand, DataType type) {
    if (type.kind().isInteger()) {
      return operand;
    }
    return coerceTo(
        operand,
        type.kind() == TypeKind.NUMERIC
            ? DataType.createNumeric(DataType.UNSPECIFIED, operand.type().scale())
            : type);
  }

  private static DataType getOperandType(
      ScalarFunction operator, Expression left, Expression right) {
    return CommonTypes.findOperandType(left.type(), right.type())
        .orElseThrow(() -> createUndefinedOperatorError(operator, left, right));
  }

  private static SqlException createUndefinedOperatorError(
      ScalarFunction operator, Expression left, Expression right) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "operator does not exist: %s %s %s"
            .formatted(
                left.type().kind().getSqlName(),
                ExpressionPrinter.getOperatorName(operator),
                right.type().kind().getSqlName()),
        "No operator matches the given name and argument types. You might need to add explicit"
            + " type casts.");
  }

  private static Expression createConnective(
      ScalarFunction connective,
      Literal identity,
      Literal absorbing,
      Collection<? extends Expression> operands) {
    Set<Expression> flattened = new LinkedHashSet<>();
    operands.forEach(operand -> collectOperands(connective, identity, operand, flattened));
    if (flattened.contains(absorbing)) {
      return absorbing;
    }
    return switch (flattened.size()) {
      case 0 -> identity;
      case 1 -> flattened.iterator().next();
      default -> new Call(DataType.BOOLEAN, connective, List.copyOf(flattened));
    };
  }

  private static void collectOperands(
      ScalarFunction connective,
      Literal identity,
      Expression expression,
      Collection<Expression> operands) {
    if (expression instanceof Call call && call.function() == connective) {
      call.arguments().forEach(operand -> collectOperands(connective, identity, operand, operands));
    } else if (!expression.equals(identity)) {
      operands.add(expression);
    }
  }
}
