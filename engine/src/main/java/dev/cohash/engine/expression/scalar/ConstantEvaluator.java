package dev.cohash.engine.expression.scalar;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.query.UninterruptibleCalls;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions that have no variables. It is also the reference for vector kernels. */
public final class ConstantEvaluator {
  /**
   * The JDK's arithmetic is superlinear and passes no checkpoint, and constants are folded on the
   * thread that must respond by the deadline.
   */
  private static final int MAX_INLINE_DIGITS = 5_000;

  private ConstantEvaluator() {}

  /** Returns the boxed value of {@code expression}. */
  public static @Nullable Object evaluateConstant(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value();
      case Call call -> evaluateCall(call);
      default -> throw new IllegalArgumentException(expression + " is not constant");
    };
  }

  /**
   * Returns a literal of a computed {@code value}, which is charged, since it may be far larger
   * than its statement.
   */
  public static Literal createFoldedLiteral(DataType type, @Nullable Object value) {
    long byteCount = estimateBytes(value);
    if (byteCount > ArrayAllocator.BOXED_VALUE_BYTES) {
      QueryComputation.retainBytes(byteCount);
    }
    return new Literal(type, value);
  }

  private static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case BigDecimal number -> number.unscaledValue().bitLength() / Byte.SIZE;
      case List<?> elements ->
          elements.stream()
              .mapToLong(element -> ArrayAllocator.BOXED_VALUE_BYTES + estimateBytes(element))
              .sum();
      case null, default -> 0;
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
        boolean hasLargeNumeric = false;
        for (int index = 0; index < operands.size(); index++) {
          Object value = evaluateConstant(operands.get(index));
          arguments.setValue(index, value);
          hasLargeNumeric |= isLargeNumeric(value, call);
        }
        if (hasLargeNumeric) {
          Checkpoints.passCheckpoint();
          yield UninterruptibleCalls.runCall(() -> ScalarFunctions.applyFunction(arguments));
        }
        yield ScalarFunctions.applyFunction(arguments);
      }
    };
  }

  /**
   * Returns whether {@code value} is a large numeric, or a text that {@code call} parses as one.
   */
  private static boolean isLargeNumeric(@Nullable Object value, Call call) {
    return switch (value) {
      case BigDecimal number ->
          number.unscaledValue().bitLength() * Math.log10(2) > MAX_INLINE_DIGITS;
      case String text ->
          call.type().kind() == TypeKind.NUMERIC && text.length() > MAX_INLINE_DIGITS;
      case null, default -> false;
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
