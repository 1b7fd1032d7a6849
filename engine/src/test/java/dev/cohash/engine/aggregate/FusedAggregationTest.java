package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.fused.LoopTiering;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Aggregates chunks whose bounds, NULLs and array types keep changing, with generated loops. */
class FusedAggregationTest {
  private static final DataType SUM_TYPE = DataType.createNumeric(DataType.UNSPECIFIED, 0);
  private static final Variable FIRST_KEY = new Variable(0, "first_key", DataType.BIGINT);
  private static final Variable SECOND_KEY = new Variable(1, "second_key", DataType.BIGINT);
  private static final Variable LEFT = new Variable(2, "left", SUM_TYPE);
  private static final Variable RIGHT = new Variable(3, "right", SUM_TYPE);
  private static final List<Variable> LAYOUT = List.of(FIRST_KEY, SECOND_KEY, LEFT, RIGHT);
  private static final int CHUNK_COUNT = 12;

  /** A call, its input for one row (null for none), and how inputs combine. */
  private record CheckedCall(
      AggregateFunction function,
      List<Expression> arguments,
      @Nullable Expression filter,
      BiFunction<@Nullable BigDecimal, @Nullable BigDecimal, @Nullable BigDecimal> input) {
    @Nullable BigDecimal combineValues(@Nullable BigDecimal state, @Nullable BigDecimal value) {
      if (state == null || value == null) {
        return state == null ? value : state;
      }
      return function == AggregateFunction.MAX ? state.max(value) : state.add(value);
    }

    @Nullable Object convertResult(@Nullable BigDecimal state) {
      if (function != AggregateFunction.COUNT) {
        return state;
      }
      return state == null ? 0 : state.longValueExact();
    }
  }

  private static final Expression IS_LESS =
      Expressions.createComparison(ScalarFunction.LESS, LEFT, RIGHT);

  private static final List<CheckedCall> CALLS =
      List.of(
          new CheckedCall(AggregateFunction.COUNT, List.of(), null, (_, _) -> BigDecimal.ONE),
          new CheckedCall(
              AggregateFunction.COUNT,
              List.of(LEFT),
              null,
              (left, _) -> left == null ? null : BigDecimal.ONE),
          new CheckedCall(AggregateFunction.SUM, List.of(LEFT), null, (left, _) -> left),
          new CheckedCall(AggregateFunction.SUM, List.of(RIGHT), null, (_, right) -> right),
          new CheckedCall(
              AggregateFunction.SUM,
              List.of(Expressions.createArithmetic(ScalarFunction.MULTIPLY, LEFT, RIGHT)),
              null,
              (left, right) -> left == null || right == null ? null : left.multiply(right)),
          new CheckedCall(
              AggregateFunction.SUM,
              List.of(Expressions.createArithmetic(ScalarFunction.SUBTRACT, LEFT, RIGHT)),
              IS_LESS,
              (left, right) ->
                  left == null || right == null || left.compareTo(right) >= 0
                      ? null
                      : left.subtract(right)),
          new CheckedCall(AggregateFunction.MAX, List.of(RIGHT), null, (_, right) -> right));

  @BeforeEach
  void enableLoops() {
    LoopTiering.setEager(true);
  }

  @AfterEach
  void restoreTiering() {
    LoopTiering.setEager(false);
  }

  @Test
  void matchesRowByRowSums() {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      List<Variable> keys = LAYOUT.subList(0, seed % 3);
      List<CheckedCall> calls = CALLS.stream().filter(_ -> random.nextInt(5) < 2).toList();
      RandomChunks input = new RandomChunks(random);
      HashAggregation aggregation = createAggregation(input, keys, calls);
      // The second result shows that nothing of the first input remains.
      for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
        List<List<@Nullable Object>> actual = aggregation.computeRows().toRows();
        Set<List<@Nullable Object>> expected = aggregateRows(input.rows, keys.size(), calls);
        assertThat(actual.size()).as("seed %d", seed).isEqualTo(expected.size());
        assertThat(Iterables.limit(Sets.difference(expected, new HashSet<>(actual)), 3))
            .as("seed %d", seed)
            .isEmpty();
      }
    }
  }

  private static HashAggregation createAggregation(
      Operator input, List<Variable> keys, List<CheckedCall> calls) {
    List<AggregateCall> aggregateCalls = new ArrayList<>();
    for (CheckedCall call : calls) {
      DataType type = call.function == AggregateFunction.COUNT ? DataType.BIGINT : SUM_TYPE;
      Variable output = new Variable(LAYOUT.size() + aggregateCalls.size(), "result", type);
      aggregateCalls.add(
          new AggregateCall(output, call.function, call.arguments, false, call.filter, List.of()));
    }
    return new HashAggregation(
        input,
        new PlanNode.Aggregate(new PlanNode.Input(0, LAYOUT), keys, aggregateCalls),
        _ -> null,
        new ExecutionLimits(() -> false, new MemoryPool(1L << 30).openAccount()));
  }

  private static Set<List<@Nullable Object>> aggregateRows(
      List<List<@Nullable Object>> rows, int keyCount, List<CheckedCall> calls) {
    Map<List<@Nullable Object>, @Nullable BigDecimal[]> groups = new HashMap<>();
    for (List<@Nullable Object> row : rows) {
      @Nullable BigDecimal[] states =
          groups.computeIfAbsent(row.subList(0, keyCount), _ -> new BigDecimal[calls.size()]);
      for (int index = 0; index < states.length; index++) {
        CheckedCall call = calls.get(index);
        states[index] =
            call.combineValues(
                states[index],
                call.input.apply(
                    (BigDecimal) row.get(LEFT.id()), (BigDecimal) row.get(RIGHT.id())));
      }
    }
    Set<List<@Nullable Object>> results = new HashSet<>();
    groups.forEach(
        (key, states) -> {
          List<@Nullable Object> result = new ArrayList<>(key);
          for (int index = 0; index < states.length; index++) {
            result.add(calls.get(index).convertResult(states[index]));
          }
          results.add(result);
        });
    return results;
  }

  private static final class RandomChunks implements Operator {
    private final Random random;
    private final List<List<@Nullable Object>> rows = new ArrayList<>();
    private final LongVector[] columns = new LongVector[LAYOUT.size()];
    private int chunkIndex;
    private int rowCount;
    private boolean hasOffsets;

    RandomChunks(Random random) {
      this.random = random;
      Arrays.setAll(columns, index -> createColumn(index, null));
    }

    @Override
    public void openCursor() {
      rows.clear();
      chunkIndex = 0;
    }

    @Override
    public int nextChunk() {
      rowCount = chunkIndex++ < CHUNK_COUNT ? 1 + random.nextInt(CHUNK_SIZE / 4) : 0;
      hasOffsets = random.nextBoolean();
      Arrays.setAll(
          columns, index -> createColumn(index, random.nextInt(10) == 0 ? null : columns[index]));
      rows.addAll(new Batch(Layouts.getTypes(LAYOUT), List.of(columns), rowCount).toRows());
      return rowCount;
    }

    @Override
    public Vector getColumn(int columnIndex) {
      return columns[columnIndex];
    }

    @Override
    public @Nullable Offsets findOffsets(int columnIndex) {
      LongVector column = columns[columnIndex];
      return hasOffsets && column.nulls() == null && Offsets.canSpan(column.min(), column.max())
          ? Offsets.narrowValues(column, rowCount, new int[rowCount])
          : null;
    }

    @Override
    public void retainRows(int[] selection, int retainedCount) {
      throw new UnsupportedOperationException();
    }

    /** Most values are the upper bound, which fills one slot, and its fields to their limit. */
    private LongVector createColumn(int columnIndex, @Nullable LongVector previous) {
      int maxBitCount = random.nextInt(8) == 0 ? 60 : columnIndex < LEFT.id() ? 9 : 26;
      long min =
          previous == null
              ? random.nextInt(-2, 2) * (1L << random.nextInt(maxBitCount))
              : previous.min();
      long max = previous == null ? min + (1L << random.nextInt(maxBitCount)) - 1 : previous.max();
      boolean hasNulls = previous == null ? random.nextInt(3) == 0 : previous.nulls() != null;
      int nullPercentage = hasNulls ? 5 + 95 * random.nextInt(2) : 0;
      int randomPercentage = 30 * random.nextInt(2);
      long[] values = new long[rowCount];
      boolean[] nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = random.nextInt(100) < nullPercentage;
        long value = random.nextInt(100) < randomPercentage ? random.nextLong(min, max + 1) : max;
        values[row] = nulls[row] ? random.nextLong() : value;
      }
      return new LongVector(values, hasNulls ? nulls : null, min, max);
    }
  }
}
