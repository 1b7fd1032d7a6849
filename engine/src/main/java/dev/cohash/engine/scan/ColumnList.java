package dev.cohash.engine.scan;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.fused.RowOperations;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the rows whose integer is one of a few, or is none of them, as the filters of split keys
 * do. A scan applies it before it compacts any column.
 */
record ColumnList(Variable column, List<Long> values, boolean isNegated, boolean acceptsNull) {
  /** Each value takes a pass. */
  private static final int MAX_VALUE_COUNT = 8;

  /** Matches {@code x [NOT] IN (...)}, {@code x IS NOT NULL}, and either {@code OR x IS NULL}. */
  static Optional<ColumnList> matchPredicate(Expression predicate) {
    if (!(predicate instanceof Call(_, ScalarFunction function, List<Expression> arguments))) {
      return Optional.empty();
    }
    return switch (function) {
      case IN, EQUAL, NOT_EQUAL, IS_NULL -> matchValues(function, arguments);
      case NOT -> matchPredicate(arguments.getFirst()).flatMap(ColumnList::negateList);
      case OR ->
          matchPredicate(arguments.getFirst())
              .filter(
                  list ->
                      arguments.size() == 2
                          && arguments.getLast() instanceof Call test
                          && test.function() == ScalarFunction.IS_NULL
                          && test.arguments().equals(List.of(list.column)))
              .map(list -> new ColumnList(list.column, list.values, list.isNegated, true));
      default -> Optional.empty();
    };
  }

  /** A test without values is never NULL. One with values is NULL wherever it rejects a NULL. */
  private Optional<ColumnList> negateList() {
    return values.isEmpty() || !acceptsNull
        ? Optional.of(new ColumnList(column, values, !isNegated, values.isEmpty() && !acceptsNull))
        : Optional.empty();
  }

  private static Optional<ColumnList> matchValues(
      ScalarFunction function, List<Expression> arguments) {
    List<Long> values =
        arguments.stream()
            .skip(1)
            .<Long>mapMulti(
                (argument, output) -> {
                  if (argument instanceof Literal(_, Long value)) {
                    output.accept(value);
                  }
                })
            .toList();
    return arguments.getFirst() instanceof Variable column
            && column.type().kind().isInteger()
            && values.size() == arguments.size() - 1
            && values.size() <= MAX_VALUE_COUNT
        ? Optional.of(
            new ColumnList(
                column,
                values,
                function == ScalarFunction.NOT_EQUAL,
                function == ScalarFunction.IS_NULL))
        : Optional.empty();
  }

  /** Writes 0 for a row whose offset is listed, and 1 for any other. */
  void compareOffsets(Offsets offsets, int rowCount, int[] differences) {
    Arrays.fill(differences, 0, rowCount, 1);
    int[] input = offsets.values();
    for (long value : values) {
      if (value >= offsets.min() && value <= offsets.max()) {
        int offset = (int) (value - offsets.min());
        for (int row = 0; row < rowCount; row++) {
          differences[row] = Math.min(differences[row], input[row] ^ offset);
        }
      }
    }
  }

  /** Like {@link #compareOffsets}, for any longs. */
  void compareLongs(long[] input, int rowCount, int[] differences) {
    Arrays.fill(differences, 0, rowCount, 1);
    for (long value : values) {
      for (int row = 0; row < rowCount; row++) {
        differences[row] &= (int) RowOperations.isDifferent(input[row], value);
      }
    }
  }

  /** Sets the differences of the NULL rows, and returns that of the accepted rows. */
  int resolveNulls(boolean @Nullable [] nulls, int rowCount, int[] differences) {
    int accepted = isNegated ? 1 : 0;
    if (nulls != null) {
      Kernels.getCurrent()
          .replaceFlagged(differences, nulls, acceptsNull ? accepted : -1, rowCount, differences);
    }
    return accepted;
  }
}
