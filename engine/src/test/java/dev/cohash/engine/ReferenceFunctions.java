package dev.cohash.engine;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.scalar.ValueOrder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aggregate and window functions, computed directly from their definitions. */
final class ReferenceFunctions {
  private ReferenceFunctions() {}

  static @Nullable Object computeAggregate(AggregateCall call, List<ReferenceRow> group) {
    List<List<@Nullable Object>> arguments =
        group.stream()
            .filter(row -> call.filter() == null || row.satisfiesPredicate(call.filter()))
            .sorted(ReferenceRow.createComparator(call.orderBy()))
            .map(row -> row.evaluateExpressions(call.arguments()))
            .toList();
    List<@Nullable Object> values = new ArrayList<>();
    (call.distinct() ? arguments.stream().distinct().toList() : arguments)
        .forEach(row -> values.add(row.isEmpty() ? true : row.getFirst()));
    List<Object> sorted =
        values.stream().filter(Objects::nonNull).sorted(ValueOrder::compareValues).toList();
    if (call.function() == AggregateFunction.COUNT) {
      return (long) sorted.size();
    }
    if (call.function() == AggregateFunction.ARRAY_AGG) {
      return values.isEmpty() ? null : values;
    }
    if (sorted.isEmpty()) {
      return null;
    }
    return switch (call.function()) {
      case SUM, REPRODUCIBLE_SUM -> computeSum(sorted, call.output().type());
      case MAX -> sorted.getLast();
      case PERCENTILE_DISC -> sorted.get((sorted.size() - 1) / 2);
      case PERCENTILE_CONT ->
          ((Double) sorted.get((sorted.size() - 1) / 2) + (Double) sorted.get(sorted.size() / 2))
              / 2;
      default -> sorted.getFirst();
    };
  }

  /** Returns the result for each row of the sorted {@code partition}. */
  static List<@Nullable Object> computeWindow(
      WindowCall call, List<ReferenceRow> partition, List<SortKey> orderBy) {
    Comparator<ReferenceRow> order = ReferenceRow.createComparator(orderBy);
    int[] peerGroups = new int[partition.size()];
    for (int row = 1; row < peerGroups.length; row++) {
      boolean isPeer = order.compare(partition.get(row - 1), partition.get(row)) == 0;
      peerGroups[row] = peerGroups[row - 1] + (isPeer ? 0 : 1);
    }
    List<@Nullable Object> results = new ArrayList<>();
    for (int row = 0; row < peerGroups.length; row++) {
      results.add(computeWindowValue(call, partition, peerGroups, row));
    }
    return results;
  }

  private static @Nullable Object computeWindowValue(
      WindowCall call, List<ReferenceRow> rows, int[] peerGroups, int row) {
    List<@Nullable Object> arguments = rows.get(row).evaluateExpressions(call.arguments());
    long earlierCount = IntStream.of(peerGroups).filter(group -> group < peerGroups[row]).count();
    long laterCount = IntStream.of(peerGroups).filter(group -> group > peerGroups[row]).count();
    boolean countsRows = call.frame().unit() == WindowCall.Unit.ROWS;
    List<ReferenceRow> frame =
        IntStream.range(0, rows.size())
            .filter(
                other ->
                    isInFrame(
                        call.frame(),
                        countsRows ? other - row : peerGroups[other] - peerGroups[row]))
            .mapToObj(rows::get)
            .toList();
    return switch (call.function()) {
      case ROW_NUMBER -> row + 1L;
      case RANK -> earlierCount + 1;
      case DENSE_RANK -> peerGroups[row] + 1L;
      case PERCENT_RANK -> rows.size() == 1 ? 0.0 : earlierCount / (rows.size() - 1.0);
      case CUME_DIST -> (double) (rows.size() - laterCount) / rows.size();
      case NTILE ->
          IntStream.range(0, rows.size()).mapToLong(i -> i % 3 + 1).sorted().toArray()[row];
      case LAG -> row < 2 ? arguments.getLast() : getArgument(call, rows, row - 2);
      case LEAD -> row + 2 >= rows.size() ? arguments.getLast() : getArgument(call, rows, row + 2);
      case FIRST_VALUE -> getArgument(call, frame, 0);
      case LAST_VALUE -> getArgument(call, frame, frame.size() - 1);
      case NTH_VALUE -> getArgument(call, frame, 1);
      case COUNT, SUM, MIN, MAX -> {
        AggregateFunction function = AggregateFunction.valueOf(call.function().name());
        yield computeAggregate(
            AggregateCall.createCall(call.output(), function, call.arguments().getFirst()), frame);
      }
    };
  }

  private static @Nullable Object getArgument(WindowCall call, List<ReferenceRow> rows, int row) {
    return row < 0 || row >= rows.size()
        ? null
        : rows.get(row).evaluateExpression(call.arguments().getFirst());
  }

  private static boolean isInFrame(WindowCall.Frame frame, int distance) {
    return distance >= getDistance(frame.start()) && distance <= getDistance(frame.end());
  }

  private static long getDistance(WindowCall.Bound bound) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> Long.MIN_VALUE;
      case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
      case CURRENT_ROW -> 0;
      case PRECEDING, FOLLOWING -> {
        Object offset = ReferenceRow.EMPTY.evaluateExpression(requireNonNull(bound.offset()));
        yield (Long) requireNonNull(offset)
            * (bound.kind() == WindowCall.BoundKind.PRECEDING ? -1 : 1);
      }
    };
  }

  private static Object computeSum(List<Object> values, DataType type) {
    if (type.kind() == TypeKind.DOUBLE) {
      return values.stream().mapToDouble(Double.class::cast).sum();
    }
    BigDecimal sum =
        values.stream()
            .map(value -> new BigDecimal(value.toString()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    return type.kind() == TypeKind.BIGINT ? (Object) sum.longValueExact() : sum;
  }
}
