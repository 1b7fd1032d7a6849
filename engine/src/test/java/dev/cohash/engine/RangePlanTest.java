package dev.cohash.engine;

import static dev.cohash.common.plan.AggregateCall.createCall;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCast;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.engine.operator.Layouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares merges by ranges and subranges with one merge of the whole results. */
class RangePlanTest {
  private static final ExecutionContext CONTEXT =
      ExecutionContext.createSerial(() -> false, Long.MAX_VALUE);
  private static final Variable ID = new Variable(0, "id", DataType.BIGINT);
  private static final Variable AMOUNT = new Variable(2, "amount", DataType.BIGINT);
  private static final Variable SQUARE = new Variable(3, "square", DataType.DOUBLE);
  private static final Variable TOTAL = new Variable(4, "total", DataType.createNumeric(38, 0));
  private static final Variable MOMENT = new Variable(5, "moment", DataType.DOUBLE);

  /** The variables of the plans, whose second key is the label. */
  private record Schema(Variable label, Variable least) {
    static final Schema INTEGER_LABELS = new Schema(DataType.BIGINT);
    static final Schema TEXT_LABELS = new Schema(DataType.TEXT);

    Schema(DataType labelType) {
      this(new Variable(1, "label", labelType), new Variable(6, "least", labelType));
    }

    List<Variable> listPartitionColumns() {
      return List.of(ID, label, AMOUNT);
    }

    List<Variable> listResultColumns() {
      return List.of(ID, label, TOTAL, MOMENT, least);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mergesLikeOneAggregation(int seed) {
    Random random = new Random(seed);
    // The label alone has so few values that most pieces are empty, and others exceed a chunk.
    List<Integer> keyIndexes = List.of(List.of(0), List.of(1), List.of(0, 1)).get(seed % 3);
    Schema schema = seed % 2 == 0 ? Schema.INTEGER_LABELS : Schema.TEXT_LABELS;
    Fragment fragment = createFragment(schema, keyIndexes);
    RandomRows source = new RandomRows(schema, random);
    List<Batch> results = new ArrayList<>();
    List<byte[]> encodedResults = new ArrayList<>();
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      Batch rows = source.createRows(random.nextInt(random.nextBoolean() ? 300 : 25_000));
      Batch result =
          random.nextBoolean() ? rows : Engine.mergeResults(fragment, List.of(rows), CONTEXT);
      results.add(result);
      encodedResults.add(
          random.nextInt(5) == 0
              ? result.toPackedBytes()
              : SplitBatches.splitRows(result, keyIndexes, 1 << random.nextInt(7)));
    }
    RangePlan plan = createPlan(fragment, random.nextBoolean() ? 5 : 3);

    Multiset<List<@Nullable Object>> actual = HashMultiset.create();
    int rangeCount = 1 << random.nextInt(4);
    for (int index = 0; index < rangeCount; index++) {
      HashRange range = new HashRange(index, rangeCount);
      List<byte[]> remainingResults = new ArrayList<>();
      List<byte[]> parts = new ArrayList<>();
      for (byte[] result : encodedResults) {
        remainingResults.add(result);
        if (random.nextBoolean()) {
          List<byte[]> nestedParts = parts.subList(random.nextInt(parts.size() + 1), parts.size());
          byte[] part = plan.mergePart(range, remainingResults, nestedParts, CONTEXT);
          remainingResults.clear();
          nestedParts.clear();
          parts.add(part);
        }
      }
      Batch groups = plan.mergeRange(range, remainingResults, parts, CONTEXT);
      assertThat(range.selectRows(groups, keyIndexes).rowCount()).isEqualTo(groups.rowCount());
      actual.addAll(groups.toRows());
    }

    Batch expected =
        Engine.mergeResults(fragment, results, CONTEXT).selectColumns(plan.columnIndexes());
    assertThat(actual.size()).isEqualTo(expected.rowCount());
    assertThat(actual.equals(HashMultiset.create(expected.toRows()))).isTrue();
  }

  @Test
  void chargesOneSubrangeAndTheEncodedResult() {
    RangePlan plan = createPlan(createFragment(Schema.INTEGER_LABELS, List.of(0)), 3);
    Batch rows = createSequence(200_000);
    HashRange range = new HashRange(0, 1);
    ExecutionContext context = ExecutionContext.createSerial(() -> false, 4 << 20);
    List<byte[]> manyPieces = List.of(SplitBatches.splitRows(rows, List.of(0), 64));
    List<byte[]> onePiece = List.of(SplitBatches.splitRows(rows, List.of(0), 1));

    byte[] part = plan.mergePart(range, manyPieces, List.of(), context);

    assertThat(plan.mergeRange(range, List.of(), List.of(part), CONTEXT).rowCount())
        .isEqualTo(rows.rowCount());
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> plan.mergePart(range, onePiece, List.of(), context))
        .withMessageContaining("memory");
    assertThat(context.memory().getPool().getAvailableBytes()).isEqualTo(4 << 20);
  }

  @Test
  void cancelsBetweenSubranges() {
    RangePlan plan = createPlan(createFragment(Schema.INTEGER_LABELS, List.of(0)), 5);
    List<byte[]> results = List.of(SplitBatches.splitRows(createSequence(1000), List.of(0), 64));
    AtomicInteger pollCount = new AtomicInteger();
    ExecutionContext context =
        ExecutionContext.createSerial(() -> pollCount.incrementAndGet() > 60, Long.MAX_VALUE);

    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> plan.mergePart(new HashRange(0, 1), results, List.of(), context))
        .withMessageContaining("canceling");
  }

  private static Batch createSequence(int rowCount) {
    return Batch.fromRows(
        Layouts.getTypes(Schema.INTEGER_LABELS.listPartitionColumns()),
        LongStream.range(0, rowCount).mapToObj(id -> List.of(id, 1L, 1L)).toList());
  }

  private static RangePlan createPlan(Fragment fragment, int readColumnCount) {
    List<Variable> columns = fragment.plan().getOutputs();
    PlanNode owner =
        Plans.selectOutputs(new PlanNode.Input(0, columns), columns.subList(0, readColumnCount));
    return RangePlan.createPlan(fragment, new Fragment(owner, null, List.of(), List.of()));
  }

  /** The moment is that of the amount's remainder, so that its sum is exact in any order. */
  private static Fragment createFragment(Schema schema, List<Integer> rangeKeyIndexes) {
    List<Variable> keys = List.of(ID, schema.label());
    PlanNode partitionRows =
        new PlanNode.ForEachPartition(
            new PlanNode.Aggregate(
                new PlanNode.Input(0, schema.listPartitionColumns()),
                keys,
                List.of(createCall(AMOUNT, AggregateFunction.SUM, AMOUNT))),
            List.of());
    Expression remainder =
        createCast(
            createArithmetic(ScalarFunction.MODULO, AMOUNT, createBigint(1000)), DataType.DOUBLE);
    Assignment square =
        new Assignment(SQUARE, createArithmetic(ScalarFunction.MULTIPLY, remainder, remainder));
    PlanNode plan =
        new PlanNode.Aggregate(
            Plans.appendAssignments(partitionRows, List.of(square)),
            keys,
            List.of(
                createCall(TOTAL, AggregateFunction.SUM, AMOUNT),
                createCall(MOMENT, AggregateFunction.SUM, SQUARE),
                createCall(schema.least(), AggregateFunction.MIN, schema.label())));
    PlanNode mergePlan =
        new PlanNode.Aggregate(
            new PlanNode.Input(0, schema.listResultColumns()),
            keys,
            List.of(
                createCall(TOTAL, AggregateFunction.SUM, TOTAL),
                createCall(MOMENT, AggregateFunction.SUM, MOMENT),
                createCall(schema.least(), AggregateFunction.MIN, schema.least())));
    return new Fragment(plan, mergePlan, List.of(), List.of(), 1, rangeKeyIndexes);
  }

  /** Partition rows with skewed, dense or sparse keys, NULLs, and sums that exceed 64 bits. */
  private static final class RandomRows {
    private final Schema schema;
    private final Random random;
    private final long idStride;
    private final int idCount;
    private final int labelCount;
    private final long maxAmount;

    RandomRows(Schema schema, Random random) {
      this.schema = schema;
      this.random = random;
      idStride = random.nextBoolean() ? 1 : random.nextLong();
      idCount = 1 << random.nextInt(4, 18);
      labelCount = random.nextBoolean() ? 3 : 5000;
      maxAmount = random.nextInt(3) == 0 ? Long.MAX_VALUE : 10_000;
    }

    Batch createRows(int rowCount) {
      List<List<@Nullable Object>> rows = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        rows.add(
            Arrays.asList(
                drawNull(idStride * random.nextInt(1 + random.nextInt(idCount))),
                drawNull(drawLabel()),
                drawNull(random.nextLong(-maxAmount / 4, maxAmount))));
      }
      return Batch.fromRows(Layouts.getTypes(schema.listPartitionColumns()), rows);
    }

    /** Text is long, so that a range has several subranges. */
    private Object drawLabel() {
      long label = random.nextInt(labelCount);
      return schema.label().type().kind().isText() ? "label ".repeat(40) + label : (Object) label;
    }

    private @Nullable Object drawNull(Object value) {
      return random.nextInt(50) == 0 ? null : value;
    }
  }
}
