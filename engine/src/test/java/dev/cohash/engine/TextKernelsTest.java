package dev.cohash.engine;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static dev.cohash.common.type.DataType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.sort.OrderCodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the operations on encoded text with those on strings. */
class TextKernelsTest {
  private static final int TRIAL_COUNT = 300;
  private static final Variable COLUMN = new Variable(0, "column", TEXT);

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(names = {"LOWER", "UPPER"})
  void mapsLetterCaseByCodePoint(ScalarFunction function) {
    Projection projection =
        ExpressionCompiler.compileProjection(
            List.of(createCall(TEXT, function, COLUMN)), List.of(COLUMN));
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Batch rows = RandomTexts.createRows(random, 1 + random.nextInt(40));
      projection.bindRows(rows.columns()::get, rows.rowCount());
      for (int row = 0; row < rows.rowCount(); row++) {
        Literal text = new Literal(TEXT, rows.columns().getFirst().getValue(TEXT, row));
        assertThat(projection.evaluateColumn(0).getValue(TEXT, row))
            .isEqualTo(ConstantEvaluator.evaluateConstant(createCall(TEXT, function, text)));
      }
    }
  }

  /** The expected results are those of PostgreSQL 15. */
  @ParameterizedTest
  @CsvSource({
    "xa, xa, X, true",
    "a, xa, X, false",
    "xa, XA, x, true",
    "a%, AX%, X, true",
    "ab, AX%, X, false",
    "x\\a\\, XX\\AX\\, X, true",
    "a%, A/%, /, true"
  })
  void treatsIlikeEscapeAsCaseSensitive(
      String text, String pattern, String escape, boolean expected) {
    Projection projection =
        ExpressionCompiler.compileProjection(
            List.of(
                createCall(
                    BOOLEAN,
                    ScalarFunction.ILIKE,
                    COLUMN,
                    new Literal(TEXT, pattern),
                    new Literal(TEXT, escape))),
            List.of(COLUMN));
    projection.bindRows(Batch.fromRows(List.of(TEXT), List.of(List.of(text))).columns()::get, 1);

    assertThat(projection.evaluateColumn(0).getValue(BOOLEAN, 0)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIKE", "ILIKE", "IN"})
  void matchesPatternsAndLists(ScalarFunction function) {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Batch rows = RandomTexts.createRows(random, 1 + random.nextInt(200));
      Literal pattern =
          new Literal(
              TEXT, List.of("aAa", "%aaA%", "aaa%", "%A%aza", "_aAa_%", "%😀%", "").get(trial % 7));
      Projection projection =
          ExpressionCompiler.compileProjection(
              List.of(createCall(BOOLEAN, function, COLUMN, pattern)), List.of(COLUMN));
      projection.bindRows(rows.columns()::get, rows.rowCount());
      for (int row = 0; row < rows.rowCount(); row++) {
        Literal text = new Literal(TEXT, rows.columns().getFirst().getValue(TEXT, row));
        assertThat(projection.evaluateColumn(0).getValue(BOOLEAN, row))
            .isEqualTo(
                ConstantEvaluator.evaluateConstant(createCall(BOOLEAN, function, text, pattern)));
      }
    }
  }

  @Test
  void ranksTextsInByteOrder() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      int rowCount = random.nextInt(40);
      Vector texts = RandomTexts.createRows(random, rowCount).columns().getFirst();
      long[] ranks = OrderCodes.encodeValues(texts, rowCount).values();
      List<Integer> rows =
          IntStream.range(0, rowCount).filter(row -> !texts.isNull(row)).boxed().toList();
      for (List<Integer> pair : Lists.cartesianProduct(rows, rows)) {
        int expected =
            ValueOrder.compareValues(
                texts.getValue(TEXT, pair.getFirst()), texts.getValue(TEXT, pair.getLast()));
        assertThat(Long.compare(ranks[pair.getFirst()], ranks[pair.getLast()]))
            .isEqualTo(Integer.signum(expected));
      }
    }
  }

  @Test
  void appendsUniqueAndRepeatedTexts() {
    ColumnAppender appender =
        new ColumnAppender(
            TEXT, new ExecutionLimits(() -> false, new MemoryPool(1L << 30).openAccount()));
    List<List<@Nullable Object>> expected = new ArrayList<>();
    for (int trial = 1; trial <= TRIAL_COUNT; trial++) {
      Batch rows = RandomTexts.createRows(random, 1 + random.nextInt(500));
      appender.appendRows(rows.columns().getFirst(), rows.rowCount());
      expected.addAll(rows.toRows());
      if (trial % 60 == 0) {
        assertThat(
                new Batch(List.of(TEXT), List.of(appender.getVector()), expected.size()).toRows())
            .isEqualTo(expected);
        appender.clearRows();
        expected.clear();
      }
    }
  }
}
