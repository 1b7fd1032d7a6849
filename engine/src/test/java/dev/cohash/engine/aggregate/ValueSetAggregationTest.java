package dev.cohash.engine.aggregate;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.RandomChunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ExpandOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares {@link ValueSetAggregation} with a hash aggregation of the expanded rows. */
class ValueSetAggregationTest {
  private static final Variable GROUP = new Variable(0, "group", DataType.INTEGER);
  private static final Variable FLAG = new Variable(1, "flag", DataType.BOOLEAN);
  private static final Variable INTEGER = new Variable(2, "integer", DataType.BIGINT);
  private static final Variable AMOUNT = new Variable(3, "amount", DataType.createNumeric(30, 2));
  private static final Variable TEXT = new Variable(4, "text", DataType.TEXT);
  private static final List<Variable> COLUMNS = List.of(GROUP, FLAG, INTEGER, AMOUNT, TEXT);

  @Test
  void matchesAHashAggregationOfTheExpandedRows() {
    for (int seed = 0; seed < 120; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      PlanNode.Aggregate plan = new PlanBuilder(random).buildPlan();
      PlanNode.Expand expand = (PlanNode.Expand) plan.input();
      RandomChunks input = new RandomChunks(Layouts.getTypes(COLUMNS), random);
      Operator actual = createOperator(input, plan, 1 << 30);
      HashAggregation expected =
          new HashAggregation(
              new ExpandOperator(input, expand), plan, _ -> null, createLimits(1 << 30));
      for (int unit = 0; unit < 3; unit++) {
        input.setRows(createRows(random));
        assertThat(readRows(actual, plan))
            .as("seed %d, unit %d", seed, unit)
            .isEqualTo(HashMultiset.create(expected.computeRows().toRows()));
      }
    }
  }

  @Test
  void chargesItsTables() {
    SplittableRandom random = new SplittableRandom(1);
    RandomChunks input = new RandomChunks(Layouts.getTypes(COLUMNS), random);
    input.setRows(
        IntStream.range(0, 100_000)
            .mapToObj(
                row ->
                    Arrays.<@Nullable Object>asList(
                        0L, true, row * 7919L, BigDecimal.valueOf(row * 7919L, 2), "text " + row))
            .toList());
    PlanNode.Aggregate plan = new PlanBuilder(random).buildPlan();
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> readRows(createOperator(input, plan, 1 << 19), plan))
        .withMessageContaining("memory");
  }

  private static Operator createOperator(Operator input, PlanNode.Aggregate plan, long byteCount) {
    ValueSetPlan sets =
        ValueSetPlan.matchAggregate(plan, (PlanNode.Expand) plan.input()).orElseThrow();
    return new ValueSetAggregation(input, plan, sets, _ -> null, createLimits(byteCount));
  }

  private static ExecutionLimits createLimits(long byteCount) {
    return new ExecutionLimits(() -> false, new MemoryPool(byteCount).openAccount());
  }

  private static Multiset<List<@Nullable Object>> readRows(Operator operator, PlanNode plan) {
    List<DataType> types = Layouts.getTypes(plan.getOutputs());
    Multiset<List<@Nullable Object>> rows = HashMultiset.create();
    operator.streamChunks((chunk, count) -> rows.addAll(chunk.toBatch(types, count).toRows()));
    return rows;
  }

  /** The range of the values and the number of groups grow, and NULLs may begin late. */
  private static List<List<@Nullable Object>> createRows(SplittableRandom random) {
    int rowCount = random.nextInt(1 << random.nextInt(16));
    int groupCount = 1 << random.nextInt(random.nextInt(4) == 0 ? 15 : 5);
    long span = 1L << random.nextInt(random.nextInt(4) == 0 ? 40 : 16);
    long base =
        List.of(0L, 0L, -77L, 1L << 61, -(1L << 61), Long.MIN_VALUE, Long.MAX_VALUE)
            .get(random.nextInt(7));
    int firstNullRow = random.nextBoolean() ? rowCount : random.nextInt(rowCount + 1);
    int outlierInterval = random.nextInt(4) == 0 ? 3000 : Integer.MAX_VALUE;
    int falsePercent = List.of(0, 50, 97, 100).get(random.nextInt(4));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      long bound = 1 + span * row / rowCount;
      long offset = random.nextLong(-bound, bound);
      long value =
          base == Long.MIN_VALUE || base == Long.MAX_VALUE
              ? base ^ Math.abs(offset)
              : base + offset;
      boolean isOutlier = random.nextInt(outlierInterval) == 0;
      List<@Nullable Object> values =
          Arrays.asList(
              (long) random.nextInt(1 + groupCount * row / rowCount),
              random.nextInt(100) >= falsePercent,
              isOutlier ? random.nextLong() : value,
              BigDecimal.valueOf(value, 2).add(BigDecimal.valueOf(isOutlier ? Long.MAX_VALUE : 0)),
              "text " + offset % 50);
      if (row >= firstNullRow && random.nextInt(3) == 0) {
        values.set(random.nextInt(values.size()), null);
      }
      rows.add(values);
    }
    return rows;
  }

  /** Builds the plans of {@code AggregateDecomposition}. */
  private static final class PlanBuilder {
    private final SplittableRandom random;
    private final List<Variable> outputs = new ArrayList<>();
    private final List<List<Expression>> projections = new ArrayList<>();
    private final List<AggregateCall> calls = new ArrayList<>();
    private int nextId = COLUMNS.size();

    PlanBuilder(SplittableRandom random) {
      this.random = random;
      for (int count = random.nextInt(2, 5); count > 0; count--) {
        projections.add(new ArrayList<>());
      }
    }

    PlanNode.Aggregate buildPlan() {
      List<Variable> keys = new ArrayList<>();
      if (random.nextInt(4) > 0) {
        keys.add(addColumn(0, GROUP));
        projections.forEach(projection -> projection.set(0, GROUP));
      }
      keys.add(addColumn(0, createBigint(0)));
      for (int set = 1; set < projections.size(); set++) {
        projections.get(set).set(keys.size() - 1, createBigint(set));
      }
      for (int set = 1; set < projections.size(); set++) {
        keys.add(addColumn(set, addSet(set)));
      }
      if (random.nextBoolean()) {
        calls.add(AggregateCall.createCall(createOutput(DataType.BIGINT), AggregateFunction.COUNT));
      }
      addCall(AggregateFunction.SUM, 0, GROUP, DataType.BIGINT);
      calls.add(
          new AggregateCall(
              createOutput(DataType.BIGINT),
              AggregateFunction.COUNT,
              List.of(addColumn(0, INTEGER)),
              true,
              addColumn(0, FLAG),
              List.of()));
      PlanNode rows =
          new PlanNode.Values(COLUMNS, Batch.fromRows(Layouts.getTypes(COLUMNS), List.of()));
      return new PlanNode.Aggregate(new PlanNode.Expand(rows, outputs, projections), keys, calls);
    }

    /** Adds the calls of a set, and returns its key. */
    private Expression addSet(int set) {
      int kind = random.nextInt(5);
      Variable column = List.of(INTEGER, INTEGER, AMOUNT, AMOUNT, TEXT).get(kind);
      Expression value = Expressions.createGuardedValue(random.nextBoolean() ? FLAG : null, column);
      addCall(AggregateFunction.COUNT, 0, value, DataType.BIGINT);
      if (kind == 0) {
        addCall(AggregateFunction.BIT_OR, set, PackedValues.createCounters(value), DataType.BIGINT);
        return PackedValues.createRowKey(value);
      }
      if (kind > 2) {
        return value;
      }
      addCall(AggregateFunction.MIN, set, value, value.type());
      addCall(AggregateFunction.MAX, set, value, value.type());
      Literal origin = new Literal(value.type(), kind == 1 ? 3L : BigDecimal.valueOf(3, 2));
      return Call.createCall(
          DataType.BIGINT,
          ScalarFunction.HISTOGRAM_BIN,
          value,
          origin,
          createBigint(random.nextInt(10)));
    }

    private void addCall(AggregateFunction function, int set, Expression value, DataType type) {
      calls.add(AggregateCall.createCall(createOutput(type), function, addColumn(set, value)));
    }

    /** Adds an output of the Expand that is NULL in all other sets. */
    private Variable addColumn(int set, Expression value) {
      for (int index = 0; index < projections.size(); index++) {
        projections.get(index).add(index == set ? value : createNull(value.type()));
      }
      outputs.add(createOutput(value.type()));
      return outputs.getLast();
    }

    private Variable createOutput(DataType type) {
      return new Variable(nextId++, "output", type);
    }
  }
}
