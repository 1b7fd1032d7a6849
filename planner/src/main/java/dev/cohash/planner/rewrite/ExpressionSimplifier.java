package dev.cohash.planner.rewrite;

import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Folds constants and normalizes predicates, preserving three-valued logic. */
public final class ExpressionSimplifier {
  private ExpressionSimplifier() {}

  public static Expression simplifyExpression(Expression expression) {
    return Expressions.transformBottomUp(
        expression, operand -> operand instanceof Call call ? simplifyCall(call) : operand);
  }

  /** Simplifies a call whose arguments are simplified already. */
  private static Expression simplifyCall(Call call) {
    return switch (call.function()) {
      case AND -> Expressions.createAnd(call.arguments());
      case OR -> extractCommonConjuncts(Expressions.createOr(call.arguments()));
      case NOT -> negatePredicate(call.arguments().getFirst());
      case CASE -> simplifyCase(call);
      case COALESCE -> simplifyCoalesce(call);
      default -> {
        if (call.arguments().stream().allMatch(Literal.class::isInstance)) {
          yield foldConstant(call);
        }
        if (NullAnalysis.propagatesNull(call, List.of())) {
          yield Expressions.createNull(call.type());
        }
        yield call.function() == ScalarFunction.DATE_TRUNC
            ? simplifyTruncation(call)
            : ComparisonSimplifier.simplifyComparison(call);
      }
    };
  }

  /** Truncates a date before its conversion to the same time zone, which is equal and cheaper. */
  private static Expression simplifyTruncation(Call call) {
    Expression zone = call.arguments().getLast();
    if (call.arguments().size() == 3
        && call.arguments().get(1) instanceof Call cast
        && cast.function() == ScalarFunction.CAST
        && cast.arguments().getFirst().type().equals(DataType.DATE)
        && cast.arguments().getLast().equals(zone)) {
      return Call.createCall(
          DataType.TIMESTAMPTZ,
          ScalarFunction.CAST,
          Call.createCall(
              DataType.TIMESTAMP,
              ScalarFunction.DATE_TRUNC,
              call.arguments().getFirst(),
              cast.arguments().getFirst()),
          zone);
    }
    return call;
  }

  private static Expression foldConstant(Call call) {
    Object value;
    try {
      value = ConstantEvaluator.evaluateConstant(call);
    } catch (SqlException _) {
      // The engine raises the error if a row evaluates the call; a CASE may never select it.
      return call;
    }
    return ConstantEvaluator.createFoldedLiteral(call.type(), value);
  }

  private static Expression negatePredicate(Expression predicate) {
    if (predicate instanceof Literal literal) {
      return literal.value() instanceof Boolean truth
          ? new Literal(literal.type(), !truth)
          : literal;
    }
    if (!(predicate instanceof Call call)) {
      return Expressions.createNot(predicate);
    }
    return switch (call.function()) {
      case NOT -> call.arguments().getFirst();
      case AND -> Expressions.createOr(negateAll(call.arguments()));
      case OR -> Expressions.createAnd(negateAll(call.arguments()));
      case EQUAL -> replaceFunction(call, ScalarFunction.NOT_EQUAL);
      case NOT_EQUAL -> replaceFunction(call, ScalarFunction.EQUAL);
      case LESS -> replaceFunction(call, ScalarFunction.GREATER_OR_EQUAL);
      case LESS_OR_EQUAL -> replaceFunction(call, ScalarFunction.GREATER);
      case GREATER -> replaceFunction(call, ScalarFunction.LESS_OR_EQUAL);
      case GREATER_OR_EQUAL -> replaceFunction(call, ScalarFunction.LESS);
      default -> Expressions.createNot(call);
    };
  }

  private static List<Expression> negateAll(List<Expression> predicates) {
    return predicates.stream().map(ExpressionSimplifier::negatePredicate).toList();
  }

  private static Call replaceFunction(Call call, ScalarFunction function) {
    return new Call(call.type(), function, call.arguments());
  }

  /** Rewrites (a AND b) OR (a AND c) as a AND (b OR c), which can expose a join key. */
  private static Expression extractCommonConjuncts(Expression disjunction) {
    List<List<Expression>> branches =
        Expressions.splitDisjuncts(disjunction).stream().map(Expressions::splitConjuncts).toList();
    if (branches.size() < 2) {
      return disjunction;
    }
    Set<Expression> common = new LinkedHashSet<>(branches.getFirst());
    branches.forEach(common::retainAll);
    if (common.isEmpty()) {
      return disjunction;
    }
    List<Expression> remainders = new ArrayList<>();
    for (List<Expression> branch : branches) {
      remainders.add(
          Expressions.createAnd(branch.stream().filter(item -> !common.contains(item)).toList()));
    }
    return Expressions.createAnd(Expressions.createAnd(common), Expressions.createOr(remainders));
  }

  private static Expression simplifyCase(Call call) {
    List<Expression> arguments = new ArrayList<>();
    Expression otherwise = call.arguments().getLast();
    for (int index = 0; index + 1 < call.arguments().size(); index += 2) {
      Expression condition = call.arguments().get(index);
      if (condition.equals(Literal.TRUE)) {
        otherwise = call.arguments().get(index + 1);
        break;
      }
      if (!(condition instanceof Literal)) {
        arguments.addAll(call.arguments().subList(index, index + 2));
      }
    }
    if (arguments.isEmpty()) {
      return convertResult(otherwise, call);
    }
    arguments.add(otherwise);
    return new Call(call.type(), call.function(), List.copyOf(arguments));
  }

  private static Expression simplifyCoalesce(Call call) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (!(argument instanceof Literal literal)) {
        arguments.add(argument);
      } else if (literal.value() != null) {
        arguments.add(argument);
        break;
      }
    }
    return switch (arguments.size()) {
      case 0 -> Expressions.createNull(call.type());
      case 1 -> convertResult(arguments.getFirst(), call);
      default -> new Call(call.type(), call.function(), List.copyOf(arguments));
    };
  }

  private static Expression convertResult(Expression result, Call call) {
    Expression converted = Expressions.createCast(result, call.type());
    return result instanceof Literal && converted instanceof Call cast
        ? foldConstant(cast)
        : converted;
  }
}
