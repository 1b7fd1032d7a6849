package dev.cohash.engine.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.RandomChunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares linked and sorted windows with a stable sort of boxed rows. */
class WindowTest {
  private static final int KEY_COLUMN_COUNT = 6;
  private static final List<DataType> KEY_TYPES =
      List.of(DataType.TEXT, DataType.DOUBLE, DataType.createNumeric(30, 2));

  @Test
  void matchesAStableSortOfBoxedRows() {
    int linkedCount = 0;
    for (int seed = 0; seed < 150; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      PlanNode.Window plan = createPlan(random);
      RandomChunks input = new RandomChunks(Layouts.getTypes(plan.input().getOutputs()), random);
      Window sorted = new Window(input, plan, false, createLimits(1 << 30));
      Window linked = new Window(input, plan, true, createLimits(1 << 30));
      for (int bucket = 0; bucket < 3; bucket++) {
        List<List<@Nullable Object>> rows = createRows(plan, random);
        input.setRows(rows);
        List<List<@Nullable Object>> expected = computeExpectedRows(plan, rows);
        assertThat(readRows(sorted, plan)).as("sorted, seed %d", seed).isEqualTo(expected);
        List<List<@Nullable Object>> actual = readRows(linked, plan);
        linkedCount += actual.equals(expected) ? 0 : 1;
        Comparator<List<@Nullable Object>> byId = compareColumn(KEY_COLUMN_COUNT, false, false);
        assertThat(actual.stream().sorted(byId).toList())
            .as("linked, seed %d", seed)
            .isEqualTo(expected.stream().sorted(byId).toList());
      }
    }
    assertThat(linkedCount).isGreaterThan(100);
  }

  @Test
  void chargesItsBuffersAndChecksForCancellation() {
    Variable key = new Variable(0, "key", DataType.BIGINT);
    PlanNode.Window plan =
        new PlanNode.Window(
            createInput(List.of(key)), List.of(key), List.of(), List.of(createRowNumber(1)));
    RandomChunks input = new RandomChunks(List.of(key.type()), new SplittableRandom(1));
    input.setRows(
        IntStream.range(0, 100_000)
            .mapToObj(row -> Arrays.<@Nullable Object>asList(row * 7919L))
            .toList());
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(new Window(input, plan, true, createLimits(1 << 20))::openCursor)
        .withMessageContaining("memory");

    AtomicInteger checkCount = new AtomicInteger();
    ExecutionLimits limits =
        new ExecutionLimits(
            () -> checkCount.incrementAndGet() > 20, new MemoryPool(1 << 30).openAccount());
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(new Window(input, plan, true, limits)::openCursor)
        .withMessageContaining("canceling");
  }

  private static ExecutionLimits createLimits(long byteCount) {
    return new ExecutionLimits(() -> false, new MemoryPool(byteCount).openAccount());
  }

  private static PlanNode createInput(List<Variable> columns) {
    return new PlanNode.Values(columns, Batch.fromRows(Layouts.getTypes(columns), List.of()));
  }

  private static WindowCall createRowNumber(int id) {
    return WindowCall.createRankingCall(
        new Variable(id, "number", DataType.BIGINT), WindowCall.Function.ROW_NUMBER);
  }

  /** A variable's id is its column index. The key columns are followed by a row id. */
  private static PlanNode.Window createPlan(SplittableRandom random) {
    List<Variable> columns = new ArrayList<>();
    for (int index = 0; index <= KEY_COLUMN_COUNT; index++) {
      boolean isInteger = index == KEY_COLUMN_COUNT || random.nextInt(4) > 0;
      columns.add(
          new Variable(
              index, "column", isInteger ? DataType.BIGINT : KEY_TYPES.get(random.nextInt(3))));
    }
    List<WindowCall> calls = new ArrayList<>(List.of(createRowNumber(columns.size())));
    for (WindowCall.Function function :
        List.of(WindowCall.Function.LAG, WindowCall.Function.LEAD)) {
      Variable argument = columns.get(random.nextInt(columns.size()));
      calls.add(
          new WindowCall(
              new Variable(columns.size() + calls.size(), "shifted", argument.type()),
              function,
              List.of(
                  argument,
                  Expressions.createBigint(random.nextBoolean() ? 1 : random.nextInt(-8, 10)),
                  Expressions.createNull(argument.type())),
              WindowCall.DEFAULT_FRAME));
    }
    return new PlanNode.Window(
        createInput(columns),
        columns.subList(0, random.nextInt(8) == 0 ? 0 : random.nextInt(1, 4)),
        columns.subList(3, random.nextInt(3, KEY_COLUMN_COUNT + 1)).stream()
            .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
            .toList(),
        calls);
  }

  /** Returns rows in the window's order, except for none, a few or all of them. */
  private static List<List<@Nullable Object>> createRows(
      PlanNode.Window plan, SplittableRandom random) {
    int rowCount = random.nextInt(1 << random.nextInt(15));
    List<IntFunction<@Nullable Object>> generators =
        plan.input().getOutputs().stream()
            .map(column -> createGenerator(column.type(), random))
            .toList();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      List<@Nullable Object> values = new ArrayList<>();
      for (IntFunction<@Nullable Object> generator : generators) {
        values.add(generator.apply(row));
      }
      values.set(KEY_COLUMN_COUNT, (long) row);
      rows.add(values);
    }
    if (random.nextInt(5) > 0) {
      rows.sort(createOrder(plan));
      int maxDistance = 1 << random.nextInt(10);
      for (int count = rowCount >> random.nextInt(2, 12); count > 0; count--) {
        int row = random.nextInt(rowCount);
        Collections.swap(rows, row, Math.min(rowCount - 1, row + 1 + random.nextInt(maxDistance)));
      }
    }
    return rows;
  }

  /** Draws dense values, a few dense ranges, or sparse values whose span is near 2^31 or 2^64. */
  private static IntFunction<@Nullable Object> createGenerator(
      DataType type, SplittableRandom random) {
    int valueCount = 1 + random.nextInt(1 << random.nextInt(11));
    long base = random.nextBoolean() ? 0 : random.nextLong();
    long[] domain =
        switch (random.nextInt(5)) {
          case 0 -> random.longs(valueCount, 0, valueCount).toArray();
          case 1 -> random.longs(valueCount, 0, 900).map(v -> v % 300 + v / 300 * 70_000).toArray();
          case 2 -> new long[] {0, 1, Integer.MAX_VALUE - 1, Integer.MAX_VALUE + 1L - base % 2};
          case 3 -> random.longs(valueCount, 0, 1 << 30).toArray();
          default -> random.longs(valueCount).map(v -> v << random.nextInt(Long.SIZE)).toArray();
        };
    int firstNullRow = random.nextInt(4) == 0 ? random.nextInt(300) : Integer.MAX_VALUE;
    return row -> {
      long value = base + domain[random.nextInt(Math.min(domain.length, 1 + row / 2))];
      if (row >= firstNullRow && random.nextInt(6) == 0) {
        return null;
      }
      return switch (type.kind()) {
        case TEXT -> Long.toString(value);
        case DOUBLE -> (double) value;
        case NUMERIC -> BigDecimal.valueOf(value, 2).multiply(BigDecimal.TWO);
        default -> value;
      };
    };
  }

  private static Comparator<List<@Nullable Object>> createOrder(PlanNode.Window plan) {
    Comparator<List<@Nullable Object>> order = (_, _) -> 0;
    for (SortKey key : plan.orderBy()) {
      order =
          order.thenComparing(
              compareColumn(key.variable().id(), key.descending(), key.nullsFirst()));
    }
    return order;
  }

  private static Comparator<List<@Nullable Object>> compareColumn(
      int columnIndex, boolean descending, boolean nullsFirst) {
    Comparator<Object> ascending = ValueOrder::compareValues;
    Comparator<Object> values = descending ? ascending.reversed() : ascending;
    return Comparator.comparing(
        row -> row.get(columnIndex),
        nullsFirst ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
  }

  private static List<List<@Nullable Object>> computeExpectedRows(
      PlanNode.Window plan, List<List<@Nullable Object>> rows) {
    Map<List<@Nullable Object>, List<List<@Nullable Object>>> partitions = new LinkedHashMap<>();
    for (List<@Nullable Object> row : rows) {
      partitions
          .computeIfAbsent(row.subList(0, plan.partitionBy().size()), _ -> new ArrayList<>())
          .add(row);
    }
    List<List<@Nullable Object>> expected = new ArrayList<>();
    for (List<List<@Nullable Object>> partition : partitions.values()) {
      partition.sort(createOrder(plan));
      for (int position = 0; position < partition.size(); position++) {
        List<@Nullable Object> row = new ArrayList<>(partition.get(position));
        row.add(position + 1L);
        for (WindowCall call : plan.calls().subList(1, plan.calls().size())) {
          long offset = call.arguments().get(1) instanceof Literal(_, Long value) ? value : 0;
          long source = position + (call.function() == WindowCall.Function.LAG ? -offset : offset);
          int columnIndex = ((Variable) call.arguments().getFirst()).id();
          row.add(
              source < 0 || source >= partition.size()
                  ? null
                  : partition.get((int) source).get(columnIndex));
        }
        expected.add(row);
      }
    }
    return expected;
  }

  private static List<List<@Nullable Object>> readRows(Operator window, PlanNode.Window plan) {
    List<DataType> types = Layouts.getTypes(plan.getOutputs());
    List<List<@Nullable Object>> rows = new ArrayList<>();
    window.streamChunks((chunk, rowCount) -> rows.addAll(chunk.toBatch(types, rowCount).toRows()));
    return rows;
  }
}
