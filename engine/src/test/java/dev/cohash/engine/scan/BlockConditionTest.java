package dev.cohash.engine.scan;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.common.type.DataType.TIMESTAMP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.engine.expression.RandomExpressions;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.storage.table.ValueBounds;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockConditionTest {
  private static final int ROW_COUNT = 8;
  private static final Variable NUMBER = new Variable(0, "number", BIGINT);
  private static final Variable TIME = new Variable(1, "time", TIMESTAMP);

  @Test
  void neverExcludesAnAcceptedRow() {
    int exclusionCount = 0;
    for (int seed = 0; seed < 60_000; seed++) {
      RandomExpressions generator =
          new RandomExpressions(new Random(new SplittableRandom(seed).nextLong()));
      Expression predicate = generator.createExpression(BOOLEAN, 1 + seed % 3);
      Set<Variable> columns = Expressions.getVariables(predicate);
      BlockCondition condition =
          columns.stream().allMatch(column -> column.type().hasLongEncoding())
              ? BlockCondition.deriveCondition(predicate, columns).orElse(null)
              : null;
      for (int blockIndex = 0; condition != null && blockIndex < 6; blockIndex++) {
        Map<Variable, List<Literal>> block = new HashMap<>();
        for (Variable column : columns) {
          block.put(column, createValues(generator, column.type(), blockIndex));
        }
        if (!condition.mayAcceptRows(column -> computeBounds(requireNonNull(block.get(column))))) {
          exclusionCount++;
          assertThat(IntStream.range(0, ROW_COUNT).filter(row -> acceptsRow(predicate, block, row)))
              .as("seed %d: %s for %s", seed, predicate, block)
              .isEmpty();
        }
      }
    }
    assertThat(exclusionCount).isGreaterThan(1000);
  }

  @Test
  void excludesRangesBetweenListedValues() {
    Expression list =
        createCall(
            BOOLEAN,
            ScalarFunction.IN,
            NUMBER,
            Expressions.createBigint(5),
            Expressions.createBigint(9000));
    Expression disjunction = Expressions.createOr(list, Expressions.createIsNull(NUMBER));

    assertThat(mayAcceptRows(disjunction, new ValueBounds(6, 8999, false))).isFalse();
    assertThat(mayAcceptRows(disjunction, new ValueBounds(6, 8999, true))).isTrue();
    assertThat(mayAcceptRows(disjunction, new ValueBounds(6, 9001, false))).isTrue();
  }

  @Test
  void excludesOtherYearsOfATimestamp() {
    Expression year =
        createCall(
            DataType.createNumeric(DataType.UNSPECIFIED, 0),
            ScalarFunction.EXTRACT,
            new Literal(TEXT, "year"),
            TIME,
            new Literal(TEXT, "UTC"));
    Expression predicate =
        Expressions.createComparison(
            ScalarFunction.EQUAL, year, new Literal(year.type(), BigDecimal.valueOf(1971)));

    assertThat(
            mayAcceptRows(predicate, new ValueBounds(0, 365 * Interval.MICROS_PER_DAY - 1, true)))
        .isFalse();
    assertThat(mayAcceptRows(predicate, new ValueBounds(0, 800 * Interval.MICROS_PER_DAY, false)))
        .isTrue();
  }

  @Test
  void testsEachValueOfANarrowRange() {
    Expression remainder =
        createCall(BIGINT, ScalarFunction.MODULO, NUMBER, Expressions.createBigint(100));
    Expression predicate =
        Expressions.createComparison(ScalarFunction.EQUAL, remainder, Expressions.createBigint(0));

    assertThat(mayAcceptRows(predicate, new ValueBounds(101, 199, true))).isFalse();
    assertThat(mayAcceptRows(predicate, new ValueBounds(150, 250, false))).isTrue();
  }

  private static boolean mayAcceptRows(Expression predicate, ValueBounds bounds) {
    return BlockCondition.deriveCondition(predicate, Set.of(NUMBER, TIME))
        .orElseThrow()
        .mayAcceptRows(_ -> bounds);
  }

  private static List<Literal> createValues(
      RandomExpressions generator, DataType type, int blockIndex) {
    List<Literal> values = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      Object value = generator.createValue(type, blockIndex % 2 == 1);
      boolean isNull =
          row < blockIndex / 2 * ROW_COUNT / 2 - blockIndex % 2
              || !LongEncoding.canEncode(type, value);
      values.add(new Literal(type, isNull ? null : value));
    }
    return values;
  }

  private static ValueBounds computeBounds(List<Literal> values) {
    LongSummaryStatistics statistics =
        values.stream()
            .filter(literal -> literal.value() != null)
            .mapToLong(
                literal ->
                    LongEncoding.encodeValue(literal.type(), requireNonNull(literal.value())))
            .summaryStatistics();
    return new ValueBounds(
        statistics.getMin(), statistics.getMax(), statistics.getCount() < values.size());
  }

  private static boolean acceptsRow(
      Expression predicate, Map<Variable, List<Literal>> block, int row) {
    try {
      return ConstantEvaluator.evaluateConstant(
                  Expressions.substituteVariables(
                      predicate, Maps.transformValues(block, values -> values.get(row))))
              instanceof Boolean isTrue
          && isTrue;
    } catch (SqlException _) {
      return false;
    }
  }
}
