package dev.cohash.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AnswerShapeTest {
  private static final List<String> LABELS =
      List.of(
          "_answer",
          "_status",
          "_groups_possibly_missing",
          "_partitions_included",
          "_partitions_total",
          "_load_version",
          "_percent_included");

  @Test
  void addsBoundsForNumericAndTemporalAggregates() {
    QueryPlan plan =
        createPlan(
            List.of(DataType.INTEGER, DataType.DOUBLE, DataType.TEXT, DataType.DATE),
            List.of(
                new QueryPlan.OutputColumn("key", false),
                new QueryPlan.OutputColumn("mean", true),
                new QueryPlan.OutputColumn("name", true),
                new QueryPlan.OutputColumn("day", true)),
            true);
    assertThat(getNames(plan, AnswerMode.BEST_EFFORT))
        .startsWith(
            "key", "mean", "name", "day", "mean_low", "mean_high", "day_low", "day_high", "_answer")
        .endsWith(LABELS.toArray(String[]::new));
    assertThat(getNames(plan, AnswerMode.EXACT)).containsExactly("key", "mean", "name", "day");
  }

  @Test
  void appendsThePositionToACollidingName() {
    QueryPlan.OutputColumn sum = new QueryPlan.OutputColumn("sum", true);
    QueryPlan plan = createPlan(List.of(DataType.BIGINT, DataType.BIGINT), List.of(sum, sum), true);
    assertThat(getNames(plan, AnswerMode.BEST_EFFORT))
        .startsWith("sum", "sum", "sum_low", "sum_high", "sum_low_2", "sum_high_2");
  }

  @Test
  void renamesTheColumnsOfAStoredLabel() {
    QueryPlan plan = createKeyPlan("id", "_answer", "_load_version", "_answer_2");
    assertThat(getNames(plan, AnswerMode.BEST_EFFORT))
        .startsWith("id", "_answer_2_2", "_load_version_3", "_answer_2")
        .endsWith(LABELS.toArray(String[]::new));
    assertThat(getNames(plan, AnswerMode.EXACT))
        .containsExactly("id", "_answer", "_load_version", "_answer_2");
  }

  @Test
  void keepsTheNameOfAColumnThatIsNoStoredLabel() {
    assertThat(getNames(createKeyPlan("id", "_status"), AnswerMode.BEST_EFFORT))
        .startsWith("id", "_status", "_answer", "_status_4");
  }

  @Test
  void queryWithoutUserTableHasOnlyItsOwnColumns() {
    QueryPlan plan =
        createPlan(
            List.of(DataType.BIGINT), List.of(new QueryPlan.OutputColumn("count", true)), false);
    assertThat(getNames(plan, AnswerMode.BEST_EFFORT)).containsExactly("count");
  }

  static QueryPlan createPlan(
      List<DataType> types, List<QueryPlan.OutputColumn> columns, boolean readsUserTable) {
    VariableAllocator variables = new VariableAllocator();
    List<Variable> outputs =
        types.stream().map(type -> variables.createVariable("output", type)).toList();
    return new QueryPlan(
        new PlanNode.Values(outputs, Batch.fromRows(types, List.of())),
        columns,
        readsUserTable,
        variables);
  }

  private static QueryPlan createKeyPlan(String... names) {
    return createPlan(
        Collections.nCopies(names.length, DataType.TEXT),
        Stream.of(names).map(name -> new QueryPlan.OutputColumn(name, false)).toList(),
        true);
  }

  private static List<String> getNames(QueryPlan plan, AnswerMode mode) {
    return AnswerShape.deriveShape(plan, mode).getDescriptions().stream()
        .map(ResultColumn::name)
        .toList();
  }
}
