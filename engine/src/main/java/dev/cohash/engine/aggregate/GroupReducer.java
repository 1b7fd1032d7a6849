package dev.cohash.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ArraySizes;
import dev.cohash.engine.expression.scalar.DateTimeArithmetic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Computes the aggregate functions that need all rows of a group, in order. */
final class GroupReducer {
  private static final int VALUE_COLUMN = 1;
  private static final int FRACTION_COLUMN = 2;
  private static final int WEIGHT_COLUMN = 3;

  private final AggregateCall call;
  private final Batch tuples;
  private final int[] order;

  /** By dictionary code, so that the elements of all arrays share each distinct string. */
  private @Nullable String[] texts = {};

  /** {@code tuples} are (group, arguments...), and {@code order} sorts them. */
  GroupReducer(AggregateCall call, Batch tuples, int[] order) {
    this.call = call;
    this.tuples = tuples;
    this.order = order;
  }

  /** Returns the result of the group at the positions {@code [start, end)} of the order. */
  @Nullable Object reduceGroup(int start, int end) {
    if (start == end) {
      return null;
    }
    return switch (call.function()) {
      case ANY_VALUE -> getValue(start);
      case SINGLE_VALUE -> {
        if (end - start > 1) {
          throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
        yield getValue(start);
      }
      case ARRAY_AGG -> collectElements(start, end);
      case PERCENTILE_CONT, PERCENTILE_DISC ->
          computePercentile(
              call,
              tuples.getValue(order[start], FRACTION_COLUMN),
              sumWeights(start, end),
              rank -> findValue(start, rank));
      case COUNT, SUM, REPRODUCIBLE_SUM, MIN, MAX, BIT_OR, COUNTER_SUM ->
          throw new IllegalArgumentException(call.function() + " does not collect rows");
    };
  }

  private List<@Nullable Object> collectElements(int start, int end) {
    List<@Nullable Object> elements = new ArrayList<>(end - start);
    TextVector text = tuples.columns().get(VALUE_COLUMN) instanceof TextVector found ? found : null;
    for (int position = start; position < end; position++) {
      int row = order[position];
      elements.add(text == null || text.isNull(row) ? getValue(position) : getText(text, row));
    }
    return elements;
  }

  private String getText(TextVector text, int row) {
    if (texts.length == 0) {
      texts = new String[text.dictionary().getEntryCount()];
    }
    int code = text.codes()[row];
    String value = texts[code];
    if (value == null) {
      value = (String) requireNonNull(text.getValue(DataType.TEXT, row));
      texts[code] = value;
    }
    return value;
  }

  /** Returns about the heap of the arrays of all groups. */
  long estimateArrayBytes() {
    if (call.function() != AggregateFunction.ARRAY_AGG) {
      return 0;
    }
    Vector values = tuples.columns().get(VALUE_COLUMN);
    long byteCount = (long) tuples.rowCount() * Integer.BYTES;
    return switch (values) {
      case TextVector(_, _, TextDictionary dictionary) ->
          byteCount
              + dictionary.getStart(dictionary.getEntryCount())
              + dictionary.getEntryCount() * ArraySizes.STRING_BYTES;
      case LongVector _, DoubleVector _ ->
          byteCount + tuples.rowCount() * ArraySizes.BOXED_NUMBER_BYTES;
      case ObjectVector _ -> byteCount;
    };
  }

  private @Nullable Object getValue(int position) {
    return tuples.getValue(order[position], VALUE_COLUMN);
  }

  static void checkFraction(@Nullable Object fraction) {
    if (fraction instanceof Number number && !(Math.abs(number.doubleValue()) <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1".formatted(number));
    }
  }

  /** {@code ascendingValues} returns the value at a zero-based rank below {@code totalWeight}. */
  static @Nullable Object computePercentile(
      AggregateCall call,
      @Nullable Object signedFraction,
      long totalWeight,
      LongFunction<@Nullable Object> ascendingValues) {
    checkFraction(signedFraction);
    if (!(signedFraction instanceof Number number) || totalWeight == 0) {
      return null;
    }
    double fraction = Math.abs(number.doubleValue());
    long lastRank = totalWeight - 1;
    boolean isDescending = Math.copySign(1, number.doubleValue()) < 0;
    LongFunction<@Nullable Object> findRanked =
        rank -> ascendingValues.apply(isDescending ? lastRank - rank : rank);
    if (call.function() == AggregateFunction.PERCENTILE_DISC) {
      return findRanked.apply(Math.max(0, (long) Math.ceil(fraction * (double) totalWeight) - 1));
    }
    double rank = fraction * (double) lastRank;
    return interpolateValues(
        requireNonNull(findRanked.apply((long) rank)),
        requireNonNull(findRanked.apply((long) Math.ceil(rank))),
        rank - Math.floor(rank));
  }

  private long sumWeights(int start, int end) {
    long totalWeight = 0;
    for (int position = start; position < end; position++) {
      totalWeight += getWeight(position);
    }
    return totalWeight;
  }

  private long getWeight(int position) {
    int row = order[position];
    if (tuples.columns().get(VALUE_COLUMN).isNull(row)) {
      return 0;
    }
    if (call.arguments().size() < WEIGHT_COLUMN) {
      return 1;
    }
    LongVector weights = (LongVector) tuples.columns().get(WEIGHT_COLUMN);
    return weights.isNull(row) ? 0 : weights.values()[row];
  }

  /** Returns the value at a zero-based rank, which is below the total weight of the group. */
  private @Nullable Object findValue(int start, long rank) {
    int position = start;
    for (long weight = getWeight(position); weight <= rank; weight += getWeight(position)) {
      position++;
    }
    return getValue(position);
  }

  private static Object interpolateValues(Object first, Object second, double proportion) {
    if (first instanceof Interval interval) {
      return DateTimeArithmetic.interpolateIntervals(interval, (Interval) second, proportion);
    }
    double value = ((Number) first).doubleValue();
    return proportion == 0 ? value : value + proportion * (((Number) second).doubleValue() - value);
  }
}
