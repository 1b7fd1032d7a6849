package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.system.CatalogNames.createLookup;
import static dev.cohash.sql.type.Constants.createInteger;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a predicate over catalog objects in a plan, which has no catalog. It tabulates the
 * predicate for every value that the arguments can have, and the plan indexes that table.
 */
final class PredicateTable {
  private static final int MAX_ENTRY_COUNT = 1_000_000;

  private PredicateTable() {}

  interface TernaryPredicate<A, B, C> {
    boolean test(A first, B second, C third);
  }

  /** {@code position} is the index, from 1, of the argument among {@code values}, or NULL. */
  record Argument<T>(List<T> values, Expression position) {
    static <T> Argument<T> fromConstant(@Nullable T value) {
      return value == null
          ? new Argument<>(List.of(), Expressions.createNull(DataType.INTEGER))
          : new Argument<>(List.of(value), createInteger(1));
    }

    /** The predicate is NULL for a {@code key} that {@code valuesByKey} lacks. */
    static <T> Argument<T> fromKey(Expression key, Map<?, T> valuesByKey) {
      if (key instanceof Literal(_, Object constant)) {
        return fromConstant(constant == null ? null : valuesByKey.get(constant));
      }
      Map<Object, Long> positions = new LinkedHashMap<>();
      valuesByKey.keySet().forEach(item -> positions.put(item, positions.size() + 1L));
      return new Argument<>(
          List.copyOf(valuesByKey.values()), createLookup(key, DataType.INTEGER, positions));
    }
  }

  static <A, B, C> Expression createTest(
      Argument<A> first,
      Argument<B> second,
      Argument<C> third,
      TernaryPredicate<A, B, C> predicate) {
    long entryCount = (long) first.values().size() * second.values().size() * third.values().size();
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the arguments of a privilege function have %d combinations; the limit is %d"
              .formatted(entryCount, MAX_ENTRY_COUNT),
          "Make the role or the privilege a constant.");
    }
    List<Boolean> results = new ArrayList<>();
    for (A firstValue : first.values()) {
      for (B secondValue : second.values()) {
        Checkpoints.passCheckpoint();
        third
            .values()
            .forEach(value -> results.add(predicate.test(firstValue, secondValue, value)));
      }
    }
    return createCall(
        DataType.BOOLEAN,
        ScalarFunction.ARRAY_SUBSCRIPT,
        new Literal(DataType.createArray(DataType.BOOLEAN), List.copyOf(results)),
        appendPosition(appendPosition(first.position(), second), third));
  }

  /** Returns the row-major position of the pair of {@code outer} and {@code inner}. */
  private static Expression appendPosition(Expression outer, Argument<?> inner) {
    Expression index =
        Expressions.createArithmetic(ScalarFunction.SUBTRACT, outer, createInteger(1));
    return Expressions.createArithmetic(
        ScalarFunction.ADD,
        Expressions.createArithmetic(
            ScalarFunction.MULTIPLY, index, createInteger(inner.values().size())),
        inner.position());
  }
}
