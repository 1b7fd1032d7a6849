package dev.cohash.engine.expression.scalar;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions that have no variables. It is also the reference for vector kernels. */
public final class ConstantEvaluator {
  private ConstantEvaluator() {}

  /** Returns the boxed value of {@code expression}. */
  public static @Nullable Object evaluateConstant(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value();
      case Call call -> evaluateCall(call);
      default -> throw new IllegalArgumentException(expression + " is not constant");
    };
  }

  private static @Nullable Object evaluateCall(Call call) {
    List<Expression> operands = call.arguments();
    return switch (call.function()) {
      case AND -> evaluateConnective(operands, false);
      case OR -> evaluateConnective(operands, true);
      case HAS_ERROR -> hasError(operands.getFirst());
      case CASE -> {
        int index = 0;
        while (index + 1 < operands.size()
            && !Boolean.TRUE.equals(evaluateConstant(operands.get(index)))) {
          index += 2;
        }
        yield evaluateResult(operands.get(Math.min(index + 1, operands.size() - 1)), call);
      }
      case COALESCE -> {
        Object value = null;
        for (int index = 0; index < operands.size() && value == null; index++) {
          value = evaluateResult(operands.get(index), call);
        }
        yield value;
      }
      default -> {
        Arguments arguments = new Arguments(call);
        for (int index = 0; index < operands.size(); index++) {
          arguments.setValue(index, evaluateConstant(operands.get(index)));
        }
        yield ScalarFunctions.applyFunction(arguments);
      }
    };
  }

  private static boolean hasError(Expression expression) {
    try {
      evaluateConstant(expression);
      return false;
    } catch (SqlException _) {
      return true;
    }
  }

  private static @Nullable Object evaluateResult(Expression result, Call call) {
    return evaluateConstant(Call.createCall(call.type(), ScalarFunction.CAST, result));
  }

  /** An operand equal to {@code decisiveValue} decides the result, even if another one fails. */
  private static @Nullable Boolean evaluateConnective(
      List<Expression> operands, boolean decisiveValue) {
    SqlException firstError = null;
    boolean hasNull = false;
    for (Expression operand : operands) {
      try {
        Object value = evaluateConstant(operand);
        if (value != null && value.equals(decisiveValue)) {
          return decisiveValue;
        }
        hasNull |= value == null;
      } catch (SqlException error) {
        firstError = firstError == null ? error : firstError;
      }
    }
    if (firstError != null) {
      throw firstError;
    }
    return hasNull ? null : !decisiveValue;
  }
}
