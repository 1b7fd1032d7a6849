package dev.cohash.engine;

import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Values are charged where they are expanded, and refunded afterwards. */
class QueryMemoryTest {
  private static final long POOL_BYTES = 16 << 20;
  private static final Variable VALUE = new Variable(0, "value", DataType.BIGINT);

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);

  @Test
  void chargesEachCopyOfSharedTextAndArrays() {
    List<Function<Batch, Object>> copies =
        List.of(
            Batch::toBytes,
            Batch::toPackedBytes,
            rows -> SplitBatches.encodePieces(rows, List.of(), 4),
            rows -> Batch.concatenateBatches(rows.types(), List.of(rows, rows)));
    for (Function<Batch, Object> copy : copies) {
      for (Batch rows : List.of(repeatText(500), repeatArray(500))) {
        assertRefused(() -> copy.apply(rows));
      }
      for (Batch rows : List.of(repeatText(50), repeatArray(50))) {
        assertThat(runQuery(() -> copy.apply(rows))).isNotNull();
      }
    }
  }

  @Test
  void refusesToPackRowsThatNoMessageCanCarry() {
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(repeatText(4000)::toPackedBytes)
        .withMessageContaining("too large to send");
  }

  @Test
  void chargesTheBuffersOfSubexpressions() {
    assertThat(executePlan(createFilter(100_000, 20)).rowCount()).isEqualTo(20);
    assertThat(executePlan(createFilter(100, 2000)).rowCount()).isEqualTo(100);
    assertRefused(() -> executePlan(createFilter(100_000, 2000)));
  }

  @Test
  void interpretsAConditionThatIsTooLongForAGeneratedLoop() {
    PlanNode filter = createFilter(300_000, 4000);
    ExecutionContext context = ExecutionContext.createSerial(() -> false, Long.MAX_VALUE);

    assertThat(Engine.executePlan(filter, List.of(), context).rowCount()).isEqualTo(4000);
  }

  @Test
  void sharesTheStringsOfAnArrayAggregate() {
    Variable text = new Variable(1, "text", DataType.TEXT);
    Variable list = new Variable(2, "list", DataType.createArray(DataType.TEXT));
    PlanNode aggregate =
        new PlanNode.Aggregate(
            new PlanNode.Values(List.of(text), repeatText(100)),
            List.of(),
            List.of(AggregateCall.createCall(list, AggregateFunction.ARRAY_AGG, text)));

    List<?> elements = (List<?>) executePlan(aggregate).getRow(0).getFirst();
    assertThat(elements).hasSize(100).allSatisfy(e -> assertThat(e).isSameAs(elements.getFirst()));
  }

  @Test
  void chargesEachDistinctArrayOnce() {
    Batch shared = repeatArray(500);
    Variable list = new Variable(1, "list", shared.types().getFirst());
    assertThat(executePlan(new PlanNode.Values(List.of(list), shared)).rowCount()).isEqualTo(500);

    Batch distinct =
        Batch.fromRows(
            shared.types(),
            LongStream.range(0, 500)
                .mapToObj(value -> List.of(Collections.nCopies(10_000, value)))
                .toList());
    assertRefused(() -> executePlan(new PlanNode.Values(List.of(list), distinct)));
  }

  @Test
  void chargesTheTextThatEachGroupKeeps() {
    Variable text = new Variable(1, "text", DataType.TEXT);
    Variable maximum = new Variable(2, "maximum", DataType.TEXT);
    Batch rows =
        new Batch(
            List.of(DataType.BIGINT, DataType.TEXT),
            List.of(
                new LongVector(LongStream.range(0, 150).toArray(), null),
                repeatText(150).columns().getFirst()),
            150);
    PlanNode aggregate =
        new PlanNode.Aggregate(
            new PlanNode.Values(List.of(VALUE, text), rows),
            List.of(VALUE),
            List.of(AggregateCall.createCall(maximum, AggregateFunction.MAX, text)));

    assertRefused(() -> executePlan(aggregate));
  }

  @Test
  void reportsAStackOverflowAsALimit() {
    assertRefused(() -> recurseForever(0));
  }

  @SuppressWarnings("InfiniteRecursion")
  private static int recurseForever(int depth) {
    return recurseForever(depth + 1) + 1;
  }

  /** Keeps the values below {@code termCount}, each by a term of its own. */
  private static PlanNode createFilter(int rowCount, int termCount) {
    Batch rows =
        Batch.fromRows(
            List.of(DataType.BIGINT), LongStream.range(0, rowCount).mapToObj(List::of).toList());
    List<Expression> terms =
        IntStream.range(0, termCount)
            .<Expression>mapToObj(
                index ->
                    Expressions.createComparison(
                        ScalarFunction.EQUAL,
                        createArithmetic(ScalarFunction.MULTIPLY, VALUE, VALUE),
                        createArithmetic(ScalarFunction.MULTIPLY, VALUE, createBigint(index))))
            .toList();
    return new PlanNode.Filter(
        new PlanNode.Values(List.of(VALUE), rows),
        new Call(DataType.BOOLEAN, ScalarFunction.OR, terms));
  }

  /** Each row has the same 80,000 bytes. */
  private static Batch repeatText(int rowCount) {
    TextDictionary dictionary = new TextDictionary(new byte[80_000], new int[] {0, 80_000}, 1);
    return new Batch(
        List.of(DataType.TEXT),
        List.of(new TextVector(new int[rowCount], null, dictionary)),
        rowCount);
  }

  private static Batch repeatArray(int rowCount) {
    Object[] arrays = Collections.nCopies(rowCount, Collections.nCopies(10_000, 7L)).toArray();
    return new Batch(
        List.of(DataType.createArray(DataType.BIGINT)),
        List.of(new ObjectVector(arrays, null)),
        rowCount);
  }

  private Batch executePlan(PlanNode plan) {
    try (MemoryAccount memory = pool.openAccount()) {
      return Engine.executePlan(
          plan, List.of(), ExecutionContext.createSerial(() -> false, memory));
    }
  }

  private Object runQuery(Supplier<Object> computation) {
    try {
      return QueryComputation.runComputation(pool.openAccount(), computation);
    } finally {
      assertThat(pool.getAvailableBytes()).isEqualTo(POOL_BYTES);
    }
  }

  private void assertRefused(Supplier<Object> computation) {
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> runQuery(computation))
        .extracting(SqlException::getSqlState)
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
