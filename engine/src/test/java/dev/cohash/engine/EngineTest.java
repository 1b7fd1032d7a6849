package dev.cohash.engine;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static dev.cohash.common.plan.AggregateCall.createCall;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.WorkCounter;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the behavior that {@link RandomPlanTest} does not generate. */
class EngineTest {
  private static final ExecutionContext CONTEXT =
      ExecutionContext.createSerial(() -> false, 1 << 26);
  private static final Variable VALUE = new Variable(0, "value", DataType.BIGINT);
  private static final Variable OTHER = new Variable(1, "other", DataType.BIGINT);
  private static final Variable RESULT = new Variable(2, "result", DataType.BIGINT);
  private static final Variable ESTIMATE = new Variable(3, "estimate", DataType.DOUBLE);

  @Test
  void failsPastMemoryLimit() {
    PlanNode sort =
        new PlanNode.Sort(createSequence(VALUE, 100_000), List.of(new SortKey(VALUE, true, true)));
    ExecutionContext context = ExecutionContext.createSerial(() -> false, 800_000);
    assertFailsWith(
        SqlState.PROGRAM_LIMIT_EXCEEDED, () -> Engine.executePlan(sort, List.of(), context));
    assertThat(Engine.executePlan(new PlanNode.Limit(sort, 1, 2L), List.of(), context).toRows())
        .containsExactly(List.of(99_998L), List.of(99_997L));
  }

  @Test
  void joinsFewRowsToALargeReplicatedTableWithoutHashingIt(@TempDir Path directory) {
    Variable productId = new Variable(4, "product_id", DataType.INTEGER);
    Variable label = new Variable(5, "label", DataType.TEXT);
    PlanNode join =
        new PlanNode.Join(
            JoinType.INNER,
            createValues(123_456L, -1L, null),
            new PlanNode.Scan(TestDatabase.PRODUCTS.id(), List.of(0, 1), List.of(productId, label)),
            List.of(new JoinKey(VALUE, productId, false)),
            Literal.TRUE);
    try (TestDatabase database = new TestDatabase(directory)) {
      database.loadProducts(1_000, 300_000);
      PreparedFragment prepared =
          Engine.prepareFragment(
              Engine.optimizeFragment(new Fragment(join, null, TestDatabase.TABLES, List.of())),
              database.getSnapshot(REPLICATED_PARTITION_INDEX),
              ExecutionContext.createSerial(() -> false, 1 << 20));
      assertThat(prepared.execute(List.of()).toRows())
          .containsExactly(List.of(123_456L, 123_456L, "123456"));
    }
  }

  @Test
  void cancelsJoinThatReturnsNoRow() {
    Expression isNegative =
        createComparison(
            ScalarFunction.LESS,
            createArithmetic(ScalarFunction.ADD, VALUE, OTHER),
            createBigint(0));
    PlanNode join =
        new PlanNode.Join(
            JoinType.INNER,
            createSequence(VALUE, 1000),
            createSequence(OTHER, 1000),
            List.of(),
            isNegative);
    AtomicInteger pollCount = new AtomicInteger();
    ExecutionContext context =
        ExecutionContext.createSerial(() -> pollCount.incrementAndGet() > 100, 1 << 26);
    assertFailsWith(SqlState.QUERY_CANCELED, () -> Engine.executePlan(join, List.of(), context));
  }

  /** A slow execution passes more of the checkpoints that a timer causes. */
  @Test
  void countsWorkByRowsAndNotByTime() {
    BooleanSupplier slowCheck =
        () -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(6));
          return false;
        };
    long chunkCount = countSortChunks(100_000, () -> false);
    assertThat(countSortChunks(100_000, slowCheck)).isEqualTo(chunkCount);
    assertThat(countSortChunks(400_000, () -> false)).isGreaterThan(2 * chunkCount);
  }

  private static long countSortChunks(int rowCount, BooleanSupplier cancellation) {
    PlanNode sort =
        new PlanNode.Sort(
            createSequence(VALUE, rowCount), List.of(new SortKey(VALUE, true, false)));
    WorkCounter counter = new WorkCounter();
    var _ =
        counter.runCounted(
            () ->
                Engine.executePlan(
                    sort, List.of(), ExecutionContext.createSerial(cancellation, 1 << 26)));
    return counter.getChunkCount();
  }

  @Test
  void sumOverflowsOnlyIfItsResultDoes() {
    AggregateCall sum = createCall(RESULT, AggregateFunction.SUM, VALUE);
    assertThat(aggregateRows(createValues(Long.MAX_VALUE, 5L, -7L), sum))
        .isEqualTo(Long.MAX_VALUE - 2);
    assertFailsWith(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        () -> aggregateRows(createValues(Long.MAX_VALUE, 5L), sum));
  }

  @Test
  void singleValueRejectsSecondRow() {
    AggregateCall call = createCall(RESULT, AggregateFunction.SINGLE_VALUE, VALUE);
    assertThat(aggregateRows(createValues(), call)).isNull();
    assertThat(aggregateRows(createValues(4L), call)).isEqualTo(4L);
    assertFailsWith(
        SqlState.CARDINALITY_VIOLATION, () -> aggregateRows(createValues(null, null), call));
  }

  @Test
  void filterProtectsArguments() {
    AggregateCall call =
        new AggregateCall(
            RESULT,
            AggregateFunction.SUM,
            List.of(createArithmetic(ScalarFunction.DIVIDE, createBigint(12), VALUE)),
            false,
            createComparison(ScalarFunction.NOT_EQUAL, VALUE, createBigint(0)),
            List.of());
    assertThat(aggregateRows(createValues(3L, 0L, 4L), call)).isEqualTo(7L);
  }

  @Test
  void percentilesCountWeights() {
    // With the value as its own weight, the rows stand for 1, 3, 3, 3, 4, 4, 4, 4.
    PlanNode values = createValues(4L, null, 1L, 0L, 3L);
    AggregateFunction continuous = AggregateFunction.PERCENTILE_CONT;
    AggregateFunction discrete = AggregateFunction.PERCENTILE_DISC;
    assertThat(
            aggregateRows(
                values, createCall(ESTIMATE, continuous, VALUE, createDouble(0.5), VALUE)))
        .isEqualTo(3.5);
    assertThat(aggregateRows(values, createCall(RESULT, discrete, VALUE, createDouble(0), VALUE)))
        .isEqualTo(1L);
    assertFailsWith(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        () -> aggregateRows(values, createCall(RESULT, discrete, VALUE, createDouble(1.5))));
  }

  @Test
  void rangeFrameComparesKeys() {
    WindowCall.Frame frame =
        new WindowCall.Frame(
            WindowCall.Unit.RANGE,
            new WindowCall.Bound(
                WindowCall.BoundKind.PRECEDING,
                createArithmetic(ScalarFunction.ADD, VALUE, createBigint(2))),
            new WindowCall.Bound(
                WindowCall.BoundKind.FOLLOWING,
                createArithmetic(ScalarFunction.SUBTRACT, VALUE, createBigint(1))));
    PlanNode window =
        new PlanNode.Window(
            createValues(1L, null, 3L, 4L, 4L, 9L, null),
            List.of(),
            List.of(new SortKey(VALUE, true, true)),
            List.of(new WindowCall(RESULT, WindowCall.Function.COUNT, List.of(), frame)));
    assertThat(Engine.executePlan(window, List.of(), CONTEXT).toRows())
        .map(List::getLast)
        .containsExactly(2L, 2L, 1L, 3L, 3L, 3L, 2L);
  }

  @Test
  void mergesPartialResultsOfReusedFragment(@TempDir Path directory) {
    PlanNode counts =
        new PlanNode.ForEachPartition(
            new PlanNode.Aggregate(
                new PlanNode.Scan(TestDatabase.ORDERS.id(), List.of(), List.of()),
                List.of(),
                List.of(createCall(VALUE, AggregateFunction.COUNT))),
            List.of(new PartitionAttribute.RowCount(ESTIMATE, TestDatabase.ORDERS.id())));
    List<AggregateCall> sums =
        List.of(
            createCall(VALUE, AggregateFunction.SUM, VALUE),
            createCall(ESTIMATE, AggregateFunction.SUM, ESTIMATE));
    Fragment fragment =
        new Fragment(
            new PlanNode.Aggregate(counts, List.of(), sums),
            new PlanNode.Aggregate(
                new PlanNode.Input(0, List.of(VALUE, ESTIMATE)), List.of(), sums),
            TestDatabase.TABLES,
            List.of());
    try (TestDatabase database = new TestDatabase(directory)) {
      database.loadBatch(0, 10);
      database.loadBatch(1, 200);
      database.loadBatch(2, 3000);
      PreparedFragment prepared =
          Engine.prepareFragment(
              Engine.optimizeFragment(fragment),
              database.getSnapshot(REPLICATED_PARTITION_INDEX),
              CONTEXT);
      List<Batch> partialResults =
          List.of(
              prepared.execute(List.of(database.getSnapshot(0), database.getSnapshot(2))),
              prepared.execute(List.of()),
              prepared.execute(List.of(database.getSnapshot(1), database.getSnapshot(3))));
      assertThat(partialResults.getFirst().toRows()).containsExactly(List.of(3010L, 3010.0));
      assertThat(Engine.mergeResults(fragment, partialResults, CONTEXT).toRows())
          .containsExactly(List.of(3210L, 3210.0));
    }
  }

  private static @Nullable Object aggregateRows(PlanNode input, AggregateCall call) {
    PlanNode plan = new PlanNode.Aggregate(input, List.of(), List.of(call));
    return Engine.executePlan(plan, List.of(), CONTEXT).getValue(0, 0);
  }

  private static PlanNode createValues(@Nullable Long... values) {
    return new PlanNode.Values(
        List.of(VALUE),
        Batch.fromRows(
            List.of(VALUE.type()), Arrays.stream(values).map(Collections::singletonList).toList()));
  }

  private static PlanNode createSequence(Variable output, int rowCount) {
    return new PlanNode.Values(
        List.of(output),
        Batch.fromRows(
            List.of(output.type()), LongStream.range(0, rowCount).mapToObj(List::of).toList()));
  }

  private static void assertFailsWith(SqlState expected, ThrowingCallable execution) {
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(execution)
        .extracting(SqlException::getSqlState)
        .isEqualTo(expected);
  }
}
