package dev.cohash.engine.expression;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.engine.expression.RandomExpressions.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.engine.fused.LoopTiering;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionCompilerTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 4000);
  private static final Object FAILED = "<failed>";
  private static final Variable LEFT = new Variable(1, "left", DataType.BIGINT);
  private static final Variable RIGHT = new Variable(2, "right", DataType.BIGINT);

  @AfterEach
  void restoreTiering() {
    LoopTiering.setEager(false);
  }

  /** Compares each row's value or failure, the bounds and the selection with the reference. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesScalarReferenceOnRandomExpressions(boolean generatesLoops) {
    LoopTiering.setEager(generatesLoops);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      RandomExpressions generator = new RandomExpressions(random);
      Expression expression = generator.createExpression(generator.chooseType(), 1 + seed % 4);
      NodeFactory factory = new CachingNodeFactory(LAYOUT);
      Node root = factory.getFusedNode(CallRewriter.rewriteExpression(expression));
      RowPredicate predicate = ExpressionCompiler.compilePredicate(expression, LAYOUT);
      Map<Integer, Vector> columns = new HashMap<>();
      for (int rowCount : new int[] {3, 0, 1, 70, 70, 150, 9}) {
        if (rowCount != 70 || random.nextBoolean()) {
          columns.clear();
        }
        ColumnSource vectors =
            index ->
                columns.computeIfAbsent(
                    index, _ -> createColumn(LAYOUT.get(index).type(), generator, random));
        ColumnSource source = seed % 3 == 0 ? offerOffsets(vectors, rowCount) : vectors;
        List<Object> expected = evaluateReference(expression, source, rowCount);
        String description = "seed %d, %d rows of %s".formatted(seed, rowCount, expression);
        factory.getCursor().bindRows(source, rowCount);
        assertThat(readResults(root, expression.type(), rowCount))
            .as("%s", description)
            .isEqualTo(expected);
        assertOffsetsMatchVector(root, rowCount, description);
        if (expression.type().equals(DataType.BOOLEAN) && !expected.contains(FAILED)) {
          RowSelection selection = new RowSelection();
          predicate.selectRows(source, rowCount, selection);
          assertThat(Arrays.copyOf(selection.getPositions(), selection.getRowCount()))
              .as("%s", description)
              .isEqualTo(
                  IntStream.range(0, rowCount)
                      .filter(row -> Objects.equals(expected.get(row), true))
                      .toArray());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -700, (1 << 23) - 700, -(1 << 23), 1L << 40, 1L << 53, Long.MIN_VALUE})
  void computesBinsShiftsAndListsOnOffsets(long min) {
    Variable column = new Variable(0, "value", DataType.BIGINT);
    List<Expression> expressions = new ArrayList<>();
    for (long bitCount : new long[] {0, 5, 8, 23, 24, 31, 52}) {
      Expression count = Expressions.createBigint(bitCount);
      expressions.add(
          new Call(DataType.BIGINT, ScalarFunction.SHIFT_RIGHT, List.of(column, count)));
      for (long origin : new long[] {0, min + 301}) {
        expressions.add(
            new Call(
                DataType.BIGINT,
                ScalarFunction.HISTOGRAM_BIN,
                List.of(column, Expressions.createBigint(origin), count)));
      }
    }
    List<Expression> listArguments = new ArrayList<>(List.of(column));
    LongStream.of(3, 7, 64, 301, 699, 900)
        .forEach(offset -> listArguments.add(Expressions.createBigint(min + offset)));
    expressions.add(new Call(DataType.BOOLEAN, ScalarFunction.IN, listArguments));
    int rowCount = 700;
    LongVector values =
        new LongVector(
            LongStream.range(min, min + rowCount).toArray(), null, min, min + rowCount - 1);
    ColumnSource source = offerOffsets(_ -> values, rowCount);
    for (Expression expression : expressions) {
      NodeFactory factory = new CachingNodeFactory(List.of(column));
      Node root = factory.getNode(expression);
      factory.getCursor().bindRows(source, rowCount);
      assertThat(readResults(root, expression.type(), rowCount))
          .as("%s", expression)
          .isEqualTo(evaluateReference(expression, source, rowCount));
      assertOffsetsMatchVector(root, rowCount, expression.toString());
    }
  }

  @Test
  void hashesKeysWithNullsAndSelectsExtremeDoubles() {
    Variable key = new Variable(0, "key", DataType.BIGINT);
    Variable first = new Variable(1, "first", DataType.DOUBLE);
    Variable second = new Variable(2, "second", DataType.DOUBLE);
    List<Variable> layout = List.of(key, first, second);
    Double[] doubles = {null, -0.0, 0.0, -1.5, Double.NaN, Double.POSITIVE_INFINITY};
    List<List<?>> rows = new ArrayList<>();
    for (int row = 0; row < doubles.length * doubles.length; row++) {
      rows.add(
          Arrays.asList(
              row % 5 == 0 ? null : Long.valueOf(row),
              doubles[row % doubles.length],
              doubles[row / doubles.length]));
    }
    ColumnSource source =
        Batch.fromRows(layout.stream().map(Variable::type).toList(), rows).columns()::get;
    for (Expression expression :
        List.of(
            createCall(
                DataType.BIGINT,
                ScalarFunction.PARTITION_INDEX,
                Expressions.createBigint(7),
                key,
                first),
            createCall(DataType.BIGINT, ScalarFunction.BUCKET_INDEX, key),
            createCall(DataType.DOUBLE, ScalarFunction.GREATEST, first, second),
            createCall(DataType.DOUBLE, ScalarFunction.LEAST, second, first, second))) {
      NodeFactory factory = new CachingNodeFactory(layout);
      Node root = factory.getNode(expression);
      factory.getCursor().bindRows(source, rows.size());
      assertThat(readResults(root, expression.type(), rows.size()))
          .as("%s", expression)
          .isEqualTo(evaluateReference(expression, source, rows.size()));
    }
  }

  @Test
  void raisesErrorOnlyForRowsThatSelectTheBranch() {
    Expression quotient = createCall(DataType.BIGINT, ScalarFunction.DIVIDE, LEFT, RIGHT);
    Expression guarded =
        Expressions.createCase(
            Expressions.createComparison(ScalarFunction.EQUAL, RIGHT, Expressions.createBigint(0)),
            Expressions.createBigint(-1),
            quotient);
    Projection projection =
        bindRows(
            List.of(guarded, quotient),
            List.of(LEFT, RIGHT),
            List.of(List.of(6L, 2L), List.of(6L, 0L)));

    assertThat(((LongVector) projection.evaluateColumn(0)).values()).startsWith(3, -1);
    assertThatThrownBy(() -> projection.evaluateColumn(1))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
  }

  @Test
  void compilesNestedCoalesceWithoutExponentialGrowth() {
    Expression expression = LEFT;
    for (int depth = 0; depth < 16; depth++) {
      expression =
          createCall(
              DataType.BIGINT,
              ScalarFunction.ADD,
              Expressions.createCoalesce(expression, Expressions.createBigint(0)),
              RIGHT);
    }
    assertThat(countSubexpressions(CallRewriter.rewriteExpression(expression)))
        .isLessThan(2 * countSubexpressions(expression));

    Projection projection =
        bindRows(
            List.of(expression),
            List.of(LEFT, RIGHT),
            List.of(List.of(5L, 2L), Arrays.asList(null, 1L), Arrays.asList(5L, null)));
    Vector sums = projection.evaluateColumn(0);
    assertThat(((LongVector) sums).values()).startsWith(37, 16);
    assertThat(sums.isNull(2)).isTrue();
  }

  @Test
  void continuesExactlyWhenNumericExceeds64Bits() {
    Variable amount = new Variable(1, "amount", DataType.createNumeric(18, 2));
    Expression square = Expressions.createArithmetic(ScalarFunction.MULTIPLY, amount, amount);
    Projection projection =
        bindRows(
            List.of(square), List.of(amount), List.of(List.of(new BigDecimal("9999999999.99"))));

    assertThat(projection.evaluateColumn(0).getValue(square.type(), 0))
        .isEqualTo(new BigDecimal("99999999999800000000.0001"));
  }

  @Test
  void boundsCalendarFieldsForDenseGrouping() {
    Variable date = new Variable(1, "date", DataType.DATE);
    Expression month =
        createCall(
            DataType.INTEGER, ScalarFunction.EXTRACT, new Literal(DataType.TEXT, "month"), date);
    List<List<LocalDate>> rows =
        IntStream.range(0, 1024).mapToObj(row -> List.of(LocalDate.ofEpochDay(row % 700))).toList();

    LongVector months =
        (LongVector) bindRows(List.of(month), List.of(date), rows).evaluateColumn(0);

    assertThat(List.of(months.min(), months.max())).containsExactly(1L, 12L);
  }

  @Test
  void readsOnlyColumnsOfSelectedBranchesAndKeepsDictionary() {
    Expression isPositive =
        Expressions.createComparison(ScalarFunction.GREATER, LEFT, Expressions.createBigint(0));
    Expression label =
        Expressions.createCase(
            isPositive,
            new Literal(DataType.TEXT, "positive"),
            new Literal(DataType.TEXT, "other"));
    Projection projection =
        ExpressionCompiler.compileProjection(
            List.of(label, Expressions.createCase(isPositive, LEFT, RIGHT)), List.of(LEFT, RIGHT));
    projection.bindRows(_ -> new LongVector(new long[] {-1, 1}, null), 2);
    TextVector first = (TextVector) projection.evaluateColumn(0);
    List<Integer> readColumns = new ArrayList<>();
    projection.bindRows(
        index -> {
          readColumns.add(index);
          return new LongVector(new long[] {5, 7}, null);
        },
        2);

    assertThat(((TextVector) projection.evaluateColumn(0)).dictionary())
        .isSameAs(first.dictionary());
    assertThat(((LongVector) projection.evaluateColumn(1)).values()).startsWith(5, 7);
    assertThat(readColumns).containsExactly(0);
  }

  private static int countSubexpressions(Expression expression) {
    return 1
        + Expressions.getOperands(expression).stream()
            .mapToInt(ExpressionCompilerTest::countSubexpressions)
            .sum();
  }

  private static Projection bindRows(
      List<Expression> expressions, List<Variable> layout, List<? extends List<?>> rows) {
    Batch batch = Batch.fromRows(layout.stream().map(Variable::type).toList(), rows);
    Projection projection = ExpressionCompiler.compileProjection(expressions, layout);
    projection.bindRows(batch.columns()::get, batch.rowCount());
    return projection;
  }

  /** Returns {@code vectors} with offsets for each column that can have them, as a scan has. */
  private static ColumnSource offerOffsets(ColumnSource vectors, int rowCount) {
    return new ColumnSource() {
      @Override
      public Vector getColumn(int columnIndex) {
        return vectors.getColumn(columnIndex);
      }

      @Override
      public @Nullable Offsets findOffsets(int columnIndex) {
        return getColumn(columnIndex) instanceof LongVector longs
                && longs.nulls() == null
                && Offsets.canSpan(longs.min(), longs.max())
            ? Offsets.narrowValues(longs, rowCount, new int[rowCount])
            : null;
      }
    };
  }

  private static void assertOffsetsMatchVector(Node root, int rowCount, String description) {
    Offsets offsets = root.findOffsets();
    if (offsets != null) {
      long[] values =
          IntStream.range(0, rowCount)
              .mapToLong(row -> offsets.min() + offsets.values()[row])
              .toArray();
      assertThat(
              Arrays.stream(values)
                  .allMatch(value -> value >= offsets.min() && value <= offsets.max()))
          .as("bounds for %s", description)
          .isTrue();
      assertThat(values)
          .as("%s", description)
          .isEqualTo(Arrays.copyOf(((LongVector) root.evaluateOrThrow()).values(), rowCount));
    }
  }

  /** Returns 150 rows, with arbitrary contents in NULL rows and sometimes unknown bounds. */
  private static Vector createColumn(DataType type, RandomExpressions generator, Random random) {
    int rowCount = 150;
    boolean hasNulls = random.nextBoolean();
    boolean hasExtremes = random.nextInt(3) == 0;
    int distinctCount =
        type.kind().isText() || random.nextInt(6) == 0 ? 1 + random.nextInt(12) : rowCount;
    VectorBuilder builder = new VectorBuilder(type);
    Object[] values = new Object[distinctCount];
    Arrays.setAll(values, _ -> generator.createValue(type, hasExtremes));
    for (int row = 0; row < rowCount; row++) {
      builder.appendValue(hasNulls && random.nextInt(4) == 0 ? null : values[row % distinctCount]);
    }
    Vector vector = builder.build();
    if (vector instanceof TextVector) {
      VectorBuilder entries = new VectorBuilder(type);
      Arrays.stream(values).forEach(entries::appendValue);
      int[] codes = new int[rowCount];
      Arrays.setAll(codes, row -> vector.isNull(row) ? random.nextInt() : row % distinctCount);
      return new TextVector(codes, vector.nulls(), ((TextVector) entries.build()).dictionary());
    }
    if (vector instanceof LongVector longs) {
      Arrays.setAll(
          longs.values(),
          row -> row < rowCount && longs.isNull(row) ? random.nextLong() : longs.values()[row]);
      return random.nextInt(3) == 0 ? new LongVector(longs.values(), longs.nulls()) : longs;
    }
    return vector;
  }

  private static List<Object> evaluateReference(
      Expression expression, ColumnSource source, int rowCount) {
    List<Object> results = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int rowIndex = row;
      Expression constant =
          Expressions.transformBottomUp(
              expression,
              operand ->
                  operand instanceof Variable(int id, _, DataType type)
                      ? new Literal(type, source.getColumn(id).getValue(type, rowIndex))
                      : operand);
      try {
        results.add(ConstantEvaluator.evaluateConstant(constant));
      } catch (SqlException _) {
        results.add(FAILED);
      }
    }
    return results;
  }

  private static List<Object> readResults(Node root, DataType type, int rowCount) {
    Vector vector = root.evaluateRows();
    List<Object> results = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      boolean isOutOfBounds =
          vector instanceof LongVector longs
              && !longs.isNull(row)
              && (longs.values()[row] < longs.min() || longs.values()[row] > longs.max());
      if (isOutOfBounds) {
        results.add("<out of bounds>");
      } else {
        boolean hasFailed = root.getErrors() != null && root.getErrors()[row] != null;
        results.add(hasFailed ? FAILED : vector.getValue(type, row));
      }
    }
    return results;
  }
}
