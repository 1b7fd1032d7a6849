package dev.cohash.engine.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.plan.WindowCall.Bound;
import dev.cohash.common.plan.WindowCall.BoundKind;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.slice.SliceBuffer;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.spill.SpillStore;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares operators that spill, in a small pool, with the same operators in a large one. */
class SpillingExecutionTest {
  private static final long POOL_BYTES = 16 << 20;
  private static final int ROW_COUNT = 120_000;
  private static final long FREQUENT_KEY = 7;
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.TEXT,
          DataType.DOUBLE,
          DataType.createNumeric(30, 2));

  /** In half of the rows the key is {@link #FREQUENT_KEY}. The id is unique. */
  private record Columns(
      Variable id, Variable key, Variable day, Variable text, Variable ratio, Variable amount) {
    static Columns createColumns(int firstId) {
      List<Variable> all =
          IntStream.range(0, TYPES.size())
              .mapToObj(index -> new Variable(firstId + index, "c", TYPES.get(index)))
              .toList();
      return new Columns(all.get(0), all.get(1), all.get(2), all.get(3), all.get(4), all.get(5));
    }

    PlanNode readInput(int inputIndex) {
      return new PlanNode.Input(inputIndex, List.of(id, key, day, text, ratio, amount));
    }
  }

  private static final Columns LARGE = Columns.createColumns(10);
  private static final Columns SMALL = Columns.createColumns(20);
  private static final List<Batch> INPUTS = List.of(generateRows(ROW_COUNT), generateRows(60));

  @TempDir Path directory;
  private SpillStore store;
  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private int nextVariableId = 100;

  @BeforeEach
  void openStore() {
    store = SpillStore.openStore(directory, 0);
  }

  @ParameterizedTest
  @EnumSource
  void joinsAFrequentKey(JoinType type) {
    Expression condition =
        Expressions.createComparison(ScalarFunction.EQUAL, SMALL.text(), LARGE.text());
    for (List<JoinKey> keys :
        List.of(
            List.of(new JoinKey(SMALL.key(), LARGE.key(), false)),
            List.of(new JoinKey(SMALL.key(), LARGE.key(), true)),
            List.<JoinKey>of())) {
      assertEqualRows(
          new PlanNode.Join(type, SMALL.readInput(1), LARGE.readInput(0), keys, condition));
    }
  }

  @Test
  void groupsTheOutputOfASelfJoin() {
    PlanNode join =
        new PlanNode.Join(
            JoinType.LEFT,
            SMALL.readInput(0),
            LARGE.readInput(0),
            List.of(new JoinKey(SMALL.text(), LARGE.text(), false)),
            Literal.TRUE);
    assertEqualRows(
        new PlanNode.Aggregate(
            join,
            List.of(SMALL.id(), LARGE.amount()),
            List.of(
                AggregateCall.createCall(
                    createVariable(DataType.TEXT), AggregateFunction.MAX, LARGE.text()))));
  }

  @Test
  void countsTheDistinctValuesOfOneGroup() {
    List<AggregateCall> calls =
        List.of(
            countDistinct(LARGE.id(), null),
            countDistinct(LARGE.amount(), null),
            countDistinct(LARGE.text(), Expressions.createIsNotNull(LARGE.day())),
            AggregateCall.createCall(createVariable(DataType.BIGINT), AggregateFunction.COUNT));
    assertEqualRows(new PlanNode.Aggregate(LARGE.readInput(0), List.of(LARGE.key()), calls));
    assertEqualRows(new PlanNode.Aggregate(LARGE.readInput(0), List.of(), calls.subList(0, 3)));
  }

  @Test
  void sortsRows() {
    PlanNode plan =
        new PlanNode.Sort(
            LARGE.readInput(0),
            List.of(
                new SortKey(LARGE.key(), true, false),
                new SortKey(LARGE.text(), false, true),
                new SortKey(LARGE.id(), true, true)));
    assertThat(executeSpilling(plan).equals(executeInMemory(plan))).isTrue();
  }

  @Test
  void sortsAFrequentKeyAndStopsAtALimit() {
    PlanNode sort =
        new PlanNode.Sort(LARGE.readInput(0), List.of(new SortKey(LARGE.key(), true, true)));
    PlanNode plan = new PlanNode.Limit(sort, 10, 100_000L);
    assertThat(Lists.transform(executeSpilling(plan), row -> row.get(1)))
        .isEqualTo(Lists.transform(executeInMemory(plan), row -> row.get(1)));
  }

  @Test
  void ranksAndShiftsInAPartitionThatExceedsTheMemory() {
    WindowCall.Frame frame = WindowCall.DEFAULT_FRAME;
    List<WindowCall> calls =
        List.of(
            createCall(DataType.BIGINT, WindowCall.Function.ROW_NUMBER, frame),
            createCall(DataType.BIGINT, WindowCall.Function.RANK, frame),
            createCall(DataType.BIGINT, WindowCall.Function.DENSE_RANK, frame),
            createCall(DataType.DOUBLE, WindowCall.Function.PERCENT_RANK, frame),
            createCall(DataType.DOUBLE, WindowCall.Function.CUME_DIST, frame),
            createCall(
                DataType.INTEGER, WindowCall.Function.NTILE, frame, Expressions.createBigint(7)),
            createCall(
                DataType.TEXT,
                WindowCall.Function.LAG,
                frame,
                LARGE.text(),
                Expressions.createBigint(2),
                new Literal(DataType.TEXT, "none")),
            createCall(
                DataType.BIGINT,
                WindowCall.Function.LEAD,
                frame,
                LARGE.id(),
                LARGE.day(),
                LARGE.key()));
    assertEqualRows(createWindow(List.of(LARGE.key()), calls));
    assertEqualRows(createWindow(List.of(), calls));
  }

  @ParameterizedTest
  @MethodSource("listFrames")
  void aggregatesFramesOfAPartitionThatExceedsTheMemory(WindowCall.Frame frame) {
    assertEqualRows(
        createWindow(
            List.of(LARGE.key()),
            List.of(
                createCall(DataType.BIGINT, WindowCall.Function.COUNT, frame),
                createCall(DataType.BIGINT, WindowCall.Function.COUNT, frame, LARGE.ratio()),
                createCall(DataType.NUMERIC, WindowCall.Function.SUM, frame, LARGE.id()),
                createCall(DataType.DOUBLE, WindowCall.Function.SUM, frame, LARGE.ratio()),
                createCall(DataType.DOUBLE, WindowCall.Function.MIN, frame, LARGE.ratio()),
                createCall(DataType.BIGINT, WindowCall.Function.MAX, frame, LARGE.id()),
                createCall(DataType.BIGINT, WindowCall.Function.FIRST_VALUE, frame, LARGE.id()),
                createCall(DataType.BIGINT, WindowCall.Function.LAST_VALUE, frame, LARGE.id()),
                createCall(
                    DataType.BIGINT,
                    WindowCall.Function.NTH_VALUE,
                    frame,
                    LARGE.id(),
                    Expressions.createBigint(3)))));
  }

  static List<WindowCall.Frame> listFrames() {
    Bound unbounded = new Bound(BoundKind.UNBOUNDED_FOLLOWING, null);
    Expression earlierDay =
        Expressions.createArithmetic(
            ScalarFunction.SUBTRACT, LARGE.day(), Expressions.createBigint(300));
    return List.of(
        WindowCall.DEFAULT_FRAME,
        new WindowCall.Frame(WindowCall.Unit.ROWS, createBound(-3), createBound(1)),
        new WindowCall.Frame(WindowCall.Unit.ROWS, createBound(2), unbounded),
        new WindowCall.Frame(WindowCall.Unit.GROUPS, createBound(-200), createBound(-1)),
        new WindowCall.Frame(WindowCall.Unit.GROUPS, createBound(1), createBound(2)),
        new WindowCall.Frame(
            WindowCall.Unit.RANGE,
            new Bound(BoundKind.PRECEDING, earlierDay),
            new Bound(BoundKind.CURRENT_ROW, null)));
  }

  @Test
  void exceededQuotaAndCancellationDeleteTheFiles() {
    PlanNode plan =
        new PlanNode.Sort(LARGE.readInput(0), List.of(new SortKey(LARGE.id(), true, true)));
    assertThatThrownBy(() -> executeSpilling(plan, 100_000, () -> false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL);
    assertThatThrownBy(() -> executeSpilling(plan, Long.MAX_VALUE, () -> store.getUsedBytes() > 0))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
  }

  private static Bound createBound(long distance) {
    return new Bound(
        distance < 0 ? BoundKind.PRECEDING : BoundKind.FOLLOWING,
        Expressions.createBigint(Math.abs(distance)));
  }

  private static PlanNode createWindow(List<Variable> partitionBy, List<WindowCall> calls) {
    return new PlanNode.Window(
        LARGE.readInput(0),
        partitionBy,
        List.of(new SortKey(LARGE.day(), false, false)),
        List.of(new SortKey(LARGE.id(), true, false)),
        calls);
  }

  private WindowCall createCall(
      DataType type,
      WindowCall.Function function,
      WindowCall.Frame frame,
      Expression... arguments) {
    return new WindowCall(createVariable(type), function, List.of(arguments), frame);
  }

  private AggregateCall countDistinct(Variable argument, @Nullable Expression filter) {
    return new AggregateCall(
        createVariable(DataType.BIGINT),
        AggregateFunction.COUNT,
        List.of(argument),
        true,
        filter,
        List.of());
  }

  private Variable createVariable(DataType type) {
    return new Variable(nextVariableId++, "result", type);
  }

  private void assertEqualRows(PlanNode plan) {
    Multiset<List<@Nullable Object>> actual = HashMultiset.create(executeSpilling(plan));
    Multiset<List<@Nullable Object>> expected = HashMultiset.create(executeInMemory(plan));
    assertThat(Multisets.difference(expected, actual).stream().limit(3))
        .as("missing rows")
        .isEmpty();
    assertThat(actual.size()).isPositive().isEqualTo(expected.size());
  }

  private static List<List<@Nullable Object>> executeInMemory(PlanNode plan) {
    return Engine.executePlan(plan, INPUTS, ExecutionContext.createSerial(() -> false, 1L << 32))
        .toRows();
  }

  private List<List<@Nullable Object>> executeSpilling(PlanNode plan) {
    long writtenBytes = store.getWrittenBytes();
    List<List<@Nullable Object>> rows = executeSpilling(plan, Long.MAX_VALUE, () -> false);
    assertThat(store.getWrittenBytes()).as("spilled bytes").isGreaterThan(writtenBytes);
    return rows;
  }

  private List<List<@Nullable Object>> executeSpilling(
      PlanNode plan, long quotaBytes, BooleanSupplier cancellation) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try {
      Engine.streamRanges(
          Engine.optimizeFragment(new Fragment(plan, null, List.of(), List.of(), 1, List.of())),
          INPUTS.stream().map(SpillingExecutionTest::encodeRows).toList(),
          PartitionSnapshot.createEmpty(PartitionEntry.REPLICATED_PARTITION_INDEX),
          ExecutionContext.createSerial(cancellation, pool.openAccount()),
          store.openSpace("analyst", quotaBytes),
          (columns, rowCount) ->
              rows.addAll(columns.toBatch(Layouts.getTypes(plan.getOutputs()), rowCount).toRows()));
    } finally {
      assertThat(store.getUsedBytes()).as("bytes of spill files").isZero();
      assertThat(pool.getAvailableBytes()).isEqualTo(POOL_BYTES);
    }
    return rows;
  }

  private static EncodedRows encodeRows(Batch rows) {
    ExecutionLimits limits =
        new ExecutionLimits(() -> false, new MemoryPool(1L << 32).openAccount());
    SliceBuffer buffer = new SliceBuffer(TYPES, 1, 0, 1 << 16, limits);
    buffer.appendRows(rows, new int[rows.rowCount()]);
    byte[] block = buffer.drainBlock();
    return new EncodedRows(TYPES, List.of(block), Set.of(), rows.rowCount(), block.length);
  }

  private static Batch generateRows(int rowCount) {
    SplittableRandom random = new SplittableRandom(rowCount);
    BatchBuilder rows = new BatchBuilder(TYPES);
    for (long id = 0; id < rowCount; id++) {
      List<@Nullable Object> row =
          Arrays.<@Nullable Object>asList(
              id * 1_000_003,
              random.nextBoolean() ? FREQUENT_KEY : random.nextLong(-20_000, 20_000),
              random.nextLong(1000),
              "text number " + random.nextInt(ROW_COUNT),
              random.nextInt(-1000, 1000) / 4.0,
              BigDecimal.valueOf(random.nextLong(), 2).multiply(BigDecimal.TEN));
      if (random.nextInt(4) == 0) {
        row.set(random.nextInt(1, row.size()), null);
      }
      rows.appendValues(row);
    }
    return rows.build();
  }
}
