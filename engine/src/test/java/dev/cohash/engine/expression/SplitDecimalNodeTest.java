package dev.cohash.engine.expression;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.ScalarFunction.ADD;
import static dev.cohash.common.plan.ScalarFunction.DIVIDE;
import static dev.cohash.common.plan.ScalarFunction.MULTIPLY;
import static dev.cohash.common.plan.ScalarFunction.SUBTRACT;
import static org.assertj.core.api.Assertions.assertThat;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.decimal.NumericMath;
import dev.cohash.engine.decimal.SplitDecimals;
import dev.cohash.engine.decimal.SplitDivision;
import dev.cohash.engine.decimal.SplitProducts;
import dev.cohash.engine.decimal.SplitSums;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the kernels for quotients and logarithms with arbitrary precision, scale included. */
class SplitDecimalNodeTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 1500);
  private static final int ROW_COUNT = 16;
  private static final DataType WHOLE = DataType.createNumeric(DataType.UNSPECIFIED, 0);

  @Test
  void quotientsMatchBoxedArithmetic() {
    int unboxedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Variable left = createVariable(0, random);
      Variable right = createVariable(1, random);
      Batch batch = createRows(List.of(left, right), random, /* isPositive= */ false);
      Expression quotient = createArithmetic(DIVIDE, left, right);
      int digits = random.nextInt(8);
      Expression rounded =
          createCall(
              DataType.createNumeric(DataType.UNSPECIFIED, digits),
              ScalarFunction.ROUND,
              quotient,
              Expressions.createBigint(digits));
      List<Expression> expressions =
          List.of(
              quotient,
              rounded,
              Expressions.createCast(quotient, DataType.DOUBLE),
              Expressions.createComparison(ScalarFunction.LESS, quotient, rounded),
              createCall(DataType.NUMERIC, ScalarFunction.ABS, quotient),
              createCall(DataType.NUMERIC, ScalarFunction.NEGATE, quotient),
              createCall(WHOLE, ScalarFunction.FLOOR, quotient),
              createCall(WHOLE, ScalarFunction.CEIL, quotient),
              createCall(
                  DataType.NUMERIC,
                  ScalarFunction.COALESCE,
                  quotient,
                  left,
                  new Literal(DataType.NUMERIC, new BigDecimal("-0.50"))),
              createArithmetic(SUBTRACT, left, quotient),
              createArithmetic(ADD, quotient, quotient),
              createArithmetic(MULTIPLY, right, quotient),
              createArithmetic(MULTIPLY, quotient, quotient));
      Projection projection =
          ExpressionCompiler.compileProjection(expressions, List.of(left, right));
      projection.bindRows(batch.columns()::get, ROW_COUNT);
      for (int index = 0; index < expressions.size(); index++) {
        checkColumn(expressions.get(index), projection.evaluateColumn(index), batch);
      }
      unboxedCount += SplitDecimals.findDecimals(projection.evaluateColumn(0)) == null ? 0 : 1;
    }
    assertThat(unboxedCount).isBetween(SEED_COUNT / 2, SEED_COUNT - 1);
  }

  @Test
  void logarithmsAreCorrectlyRounded() {
    for (int seed = 0; seed < SEED_COUNT / 5; seed++) {
      Random random = new Random(seed);
      Variable value = createVariable(0, random);
      Batch batch = createRows(List.of(value), random, /* isPositive= */ true);
      Expression logarithm = createCall(DataType.NUMERIC, ScalarFunction.LN, value);
      Expression nested =
          createCall(
              DataType.NUMERIC,
              ScalarFunction.LN,
              createArithmetic(DIVIDE, value, Expressions.createBigint(7)));
      Projection projection =
          ExpressionCompiler.compileProjection(List.of(logarithm, nested), List.of(value));
      projection.bindRows(batch.columns()::get, ROW_COUNT);
      checkColumn(logarithm, projection.evaluateColumn(0), batch);
      checkColumn(nested, projection.evaluateColumn(1), batch);
      for (int row = 0; row < ROW_COUNT; row++) {
        if (batch.getValue(row, 0) instanceof BigDecimal input) {
          checkLogarithm(input);
          checkLogarithm(NumericMath.divideNumerics(input, BigDecimal.valueOf(7)));
        }
      }
    }
  }

  @Test
  void powersMatchBoxedArithmetic() {
    int unboxedCount = 0;
    for (int seed = 0; seed < SEED_COUNT / 30; seed++) {
      Random random = new Random(seed);
      List<Variable> layout = List.of(createVariable(0, random), createVariable(1, random));
      Batch batch = createRows(layout, random, /* isPositive= */ true);
      Expression share =
          createArithmetic(
              DIVIDE,
              layout.getFirst(),
              createArithmetic(ADD, layout.getFirst(), layout.getLast()));
      Literal exponent =
          new Literal(DataType.NUMERIC, BigDecimal.valueOf(random.nextInt(-9, 20), 1));
      List<Expression> expressions =
          List.of(
              createCall(DataType.NUMERIC, ScalarFunction.POWER, share, exponent),
              createCall(DataType.NUMERIC, ScalarFunction.POWER, layout.getLast(), share),
              createCall(DataType.NUMERIC, ScalarFunction.EXP, share));
      Projection projection = ExpressionCompiler.compileProjection(expressions, layout);
      projection.bindRows(batch.columns()::get, ROW_COUNT);
      for (int index = 0; index < expressions.size(); index++) {
        Vector column = projection.evaluateColumn(index);
        checkColumn(expressions.get(index), column, batch);
        unboxedCount += SplitDecimals.findDecimals(column) == null ? 0 : 1;
      }
    }
    assertThat(unboxedCount).isGreaterThan(SEED_COUNT / 60);
  }

  @Test
  void sumsMillionsOfLargeProducts() {
    int chunkCount = 2000;
    long[] dividends = new long[4096];
    long[] divisors = new long[dividends.length];
    Arrays.fill(dividends, -6_999_999_999_998L);
    Arrays.fill(divisors, 7);
    SplitDecimals factors = new SplitDecimals();
    assertThat(
            new SplitDivision(0, 0)
                .divideRows(
                    new LongVector(dividends, null),
                    new LongVector(divisors, null),
                    dividends.length,
                    factors))
        .isTrue();
    SplitSums sums =
        new SplitSums(new ExecutionLimits(() -> false, new MemoryPool(1 << 20).openAccount()));

    for (int chunk = 0; chunk < chunkCount; chunk++) {
      sums.addRows(
          new ObjectVector(new SplitProducts(factors, factors), null),
          new int[dividends.length],
          dividends.length,
          1);
    }

    assertThat(sums.getSum(0))
        .isEqualTo(
            NumericMath.divideNumerics(BigDecimal.valueOf(dividends[0]), BigDecimal.valueOf(7))
                .pow(2)
                .multiply(BigDecimal.valueOf((long) chunkCount * dividends.length)));
  }

  private static void checkLogarithm(BigDecimal input) {
    assertThat(NumericMath.computeNaturalLogarithm(input))
        .as("ln(%s)", input)
        .isEqualTo(
            BigDecimalMath.log(input, new MathContext(60))
                .setScale(NumericMath.chooseLogarithmScale(input), RoundingMode.HALF_UP));
  }

  /** Checks each row, and the sum of unboxed rows. */
  private static void checkColumn(Expression expression, Vector actual, Batch batch) {
    BigDecimal sum = null;
    for (int row = 0; row < ROW_COUNT; row++) {
      int rowIndex = row;
      Expression constant =
          Expressions.transformBottomUp(
              expression,
              operand ->
                  operand instanceof Variable variable
                      ? new Literal(variable.type(), batch.getValue(rowIndex, variable.id()))
                      : operand);
      Object expected = ConstantEvaluator.evaluateConstant(constant);
      assertThat(actual.getValue(expression.type(), row)).as("%s", constant).isEqualTo(expected);
      if (expected instanceof BigDecimal term) {
        sum = sum == null ? term : sum.add(term);
      }
    }
    if (actual instanceof ObjectVector objects && objects.findUnboxed() != null) {
      SplitSums sums =
          new SplitSums(new ExecutionLimits(() -> false, new MemoryPool(1 << 20).openAccount()));
      sums.addRows(objects, new int[ROW_COUNT], ROW_COUNT, 1);
      assertThat(sums.getSum(0)).isEqualTo(sum);
    }
  }

  private static Variable createVariable(int id, Random random) {
    return new Variable(id, "column" + id, DataType.createNumeric(18, random.nextInt(7)));
  }

  /** Powers of two and ten, and their neighbors, give exact halves and the ends of digit groups. */
  private static Batch createRows(List<Variable> layout, Random random, boolean isPositive) {
    int digitCount = 1 + random.nextInt(13);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      rows.add(new ArrayList<>());
      for (Variable variable : layout) {
        long magnitude =
            switch (random.nextInt(6)) {
              case 0 -> Math.powExact(10L, digitCount) + random.nextInt(-1, 2);
              case 1 -> 1L << random.nextInt(3 * digitCount);
              case 2 -> isPositive || variable.id() == 1 ? 3 : 0;
              default -> 1 + random.nextLong(Math.powExact(10L, digitCount));
            };
        long value = isPositive || random.nextBoolean() ? magnitude : -magnitude;
        rows.getLast()
            .add(
                random.nextInt(10) == 0
                    ? null
                    : BigDecimal.valueOf(value, variable.type().scale()));
      }
    }
    return Batch.fromRows(layout.stream().map(Variable::type).toList(), rows);
  }
}
