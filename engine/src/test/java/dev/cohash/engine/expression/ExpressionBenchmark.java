package dev.cohash.engine.expression;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCase;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.ScalarFunction.DATE_TRUNC;
import static dev.cohash.common.plan.ScalarFunction.DIVIDE;
import static dev.cohash.common.plan.ScalarFunction.EQUAL;
import static dev.cohash.common.plan.ScalarFunction.EXTRACT;
import static dev.cohash.common.plan.ScalarFunction.GREATER;
import static dev.cohash.common.plan.ScalarFunction.LESS;
import static dev.cohash.common.plan.ScalarFunction.MULTIPLY;
import static dev.cohash.common.plan.ScalarFunction.SUBTRACT;

import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.RowSelection;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Prints the CPU time per row of typical expressions, on batches that are in the cache. */
final class ExpressionBenchmark {
  private static final int ROW_COUNT = 1024;
  private static final int BATCH_COUNT = 32;
  private static final long ROUND_NANOS = 100_000_000;
  private static final Variable PRICE = new Variable(0, "price", DataType.createNumeric(12, 2));
  private static final Variable DISCOUNT =
      new Variable(1, "discount", DataType.createNumeric(4, 2));
  private static final Variable QUANTITY = new Variable(2, "quantity", DataType.BIGINT);
  private static final Variable DATE = new Variable(3, "date", DataType.DATE);
  private static final Variable TIME = new Variable(4, "time", DataType.TIMESTAMPTZ);
  private static final Variable CATEGORY = new Variable(5, "category", DataType.TEXT);
  private static final Variable COST = new Variable(6, "cost", DataType.createNumeric(12, 2));
  private static final List<Variable> LAYOUT =
      List.of(PRICE, DISCOUNT, QUANTITY, DATE, TIME, CATEGORY, COST);

  private ExpressionBenchmark() {}

  static void main() {
    Random random = new Random(1);
    List<ColumnSource> batches = createBatches(random);
    RowSelection selection = new RowSelection();
    createExpressions()
        .forEach(
            (name, expression) -> {
              RowPredicate predicate = ExpressionCompiler.compilePredicate(expression, LAYOUT);
              Projection projection =
                  ExpressionCompiler.compileProjection(List.of(expression), LAYOUT);
              double batchNanos =
                  measureNanos(
                      index -> {
                        if (expression.type().equals(DataType.BOOLEAN)) {
                          predicate.selectRows(batches.get(index), ROW_COUNT, selection);
                        } else {
                          projection.bindRows(batches.get(index), ROW_COUNT);
                          projection.evaluateColumn(0);
                        }
                      });
              double compileNanos =
                  measureNanos(_ -> ExpressionCompiler.compilePredicate(expression, LAYOUT));
              System.out.printf(
                  "%-34s %7.2f ns/row %6.1f us to compile%n",
                  name, batchNanos / ROW_COUNT, compileNanos / 1000);
            });
    measureParsing(DataType.BIGINT, "1234567890");
    measureParsing(PRICE.type(), "12345.67");
    measureParsing(DataType.DATE, "2024-01-31");
    measureParsing(DataType.DATE, "1/31/2024");
    measureParsing(DataType.TIMESTAMPTZ, "2024-01-31 12:34:56.789+00");
    measureParsing(DataType.DOUBLE, "12345.678");
  }

  private static Map<String, Expression> createExpressions() {
    Expression isLarge = createComparison(GREATER, QUANTITY, createBigint(25));
    Expression zone = createText("America/New_York");
    Map<String, Expression> expressions = new LinkedHashMap<>();
    expressions.put(
        "price * (1 - discount)",
        createArithmetic(MULTIPLY, PRICE, createArithmetic(SUBTRACT, createBigint(1), DISCOUNT)));
    expressions.put("quantity > 25", isLarge);
    expressions.put("quantity = 7", createComparison(EQUAL, QUANTITY, createBigint(7)));
    expressions.put(
        "quantity > 25 AND quantity < 40",
        createAnd(isLarge, createComparison(LESS, QUANTITY, createBigint(40))));
    expressions.put(
        "quantity > 25 AND cost < price", createAnd(isLarge, createComparison(LESS, COST, PRICE)));
    List<Expression> inArguments = new ArrayList<>(List.of(QUANTITY));
    IntStream.range(0, 10).forEach(index -> inArguments.add(createBigint(3L * index)));
    expressions.put(
        "quantity IN (10 values)", new Call(DataType.BOOLEAN, ScalarFunction.IN, inArguments));
    expressions.put(
        "category LIKE '%y 1%'",
        createCall(DataType.BOOLEAN, ScalarFunction.LIKE, CATEGORY, createText("%y 1%")));
    expressions.put("upper(category)", createCall(DataType.TEXT, ScalarFunction.UPPER, CATEGORY));
    expressions.put("CASE quantity > 25: price, 0", createCase(isLarge, PRICE, createBigint(0)));
    expressions.put("coalesce(cost, price)", Expressions.createCoalesce(COST, PRICE));
    expressions.put(
        "extract(month FROM date)",
        createCall(DataType.INTEGER, EXTRACT, createText("month"), DATE));
    expressions.put(
        "date_trunc('month', time)",
        createCall(DataType.TIMESTAMPTZ, DATE_TRUNC, createText("month"), TIME, zone));
    expressions.put(
        "round(price)",
        createCall(DataType.createNumeric(DataType.UNSPECIFIED, 0), ScalarFunction.ROUND, PRICE));
    expressions.put(
        "price::float8 / quantity",
        createArithmetic(DIVIDE, createCast(PRICE, DataType.DOUBLE), QUANTITY));
    expressions.put("price / quantity", createArithmetic(DIVIDE, PRICE, QUANTITY));
    return expressions;
  }

  private static List<ColumnSource> createBatches(Random random) {
    VectorBuilder categories = new VectorBuilder(DataType.TEXT);
    IntStream.range(0, 40).forEach(index -> categories.appendValue("category " + index));
    TextVector entries = (TextVector) categories.build();
    List<ColumnSource> batches = new ArrayList<>();
    for (int index = 0; index < BATCH_COUNT; index++) {
      boolean[] nulls = new boolean[ROW_COUNT];
      random.ints(ROW_COUNT / 5, 0, ROW_COUNT).forEach(row -> nulls[row] = true);
      long firstMicros = (19_000 + 30L * index) * Interval.MICROS_PER_DAY;
      List<Vector> columns =
          List.of(
              createLongs(random, 100, 100_000),
              createLongs(random, 0, 30),
              createLongs(random, 1, 50),
              createLongs(random, 19_000, 20_000),
              createLongs(random, firstMicros, firstMicros + 30 * Interval.MICROS_PER_DAY),
              new TextVector(random.ints(ROW_COUNT, 0, 40).toArray(), null, entries.dictionary()),
              new LongVector(createLongs(random, 0, 100_000).values(), nulls, 0, 100_000));
      batches.add(columns::get);
    }
    return batches;
  }

  private static LongVector createLongs(Random random, long min, long max) {
    return new LongVector(random.longs(ROW_COUNT, min, max + 1).toArray(), null, min, max);
  }

  private static Literal createText(String text) {
    return new Literal(DataType.TEXT, text);
  }

  private static void measureParsing(DataType type, String text) {
    double nanos =
        measureNanos(
            _ -> {
              VectorBuilder builder = new VectorBuilder(type);
              for (int row = 0; row < ROW_COUNT; row++) {
                TextFormat.appendParsed(builder, type, text, ZoneOffset.UTC, DateOrder.UNSPECIFIED);
              }
            });
    System.out.printf("parse %-28s %7.2f ns/value%n", text, nanos / ROW_COUNT);
  }

  /** Returns the median over five rounds, after three of warm-up, of the time per call. */
  private static double measureNanos(IntConsumer action) {
    return IntStream.range(0, 8)
        .mapToDouble(_ -> measureRound(action))
        .boxed()
        .toList()
        .subList(3, 8)
        .stream()
        .sorted()
        .toList()
        .get(2);
  }

  private static double measureRound(IntConsumer action) {
    long startNanos = getCpuNanos();
    long callCount = 0;
    while (getCpuNanos() - startNanos < ROUND_NANOS) {
      for (int index = 0; index < 8 * BATCH_COUNT; index++) {
        action.accept(index % BATCH_COUNT);
      }
      callCount += 8 * BATCH_COUNT;
    }
    return (double) (getCpuNanos() - startNanos) / callCount;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
