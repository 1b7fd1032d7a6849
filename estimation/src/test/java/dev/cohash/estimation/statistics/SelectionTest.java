package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.statistics.SimulatedSales.AMOUNT;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static dev.cohash.estimation.statistics.SimulatedSales.SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.round.StageEstimator;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The products all have the same total, so the one with the highest estimate is merely lucky. */
final class SelectionTest {
  private static final int PRODUCT_COUNT = 100;
  private static final int TRUE_TOTAL = 100;
  private static final int DRAW_COUNT = 100;

  private final SimulatedSales sales =
      new SimulatedSales(
          200,
          IntStream.range(0, PRODUCT_COUNT * TRUE_TOTAL)
              .mapToObj(customer -> new Sale(customer, customer % PRODUCT_COUNT, 1, 1))
              .toList());
  private final VariableAllocator variables = new VariableAllocator();
  private final Variable total = variables.createVariable("total", DataType.DOUBLE);
  private final PlanNode groups =
      new PlanNode.Aggregate(
          new PlanNode.Gather(SCAN),
          List.of(PRODUCT),
          List.of(AggregateCall.createCall(total, AggregateFunction.SUM, AMOUNT)));

  @Test
  void coversTheGroupWithTheHighestEstimate() {
    PlanNode first =
        new PlanNode.Limit(
            new PlanNode.Sort(groups, List.of(new SortKey(total, true, false))), 0, 1L);

    assertRarelyWrong(
        first,
        rows ->
            Expressions.createAnd(
                rows.state().estimated(),
                DoubleExpressions.isLess(
                    Expressions.createDouble(TRUE_TOTAL), rows.getValue(total).low())));
  }

  /** Half of the estimates pass the filter, but no true total does. */
  @Test
  void reportsNoGroupAsPresentIfAllNarrowlyFail() {
    PlanNode selected =
        new PlanNode.Filter(
            groups, DoubleExpressions.isLess(total, Expressions.createDouble(TRUE_TOTAL)));

    assertRarelyWrong(selected, rows -> rows.state().certain());
  }

  /** {@code isWrong} returns a predicate over the rows of an answer. */
  private void assertRarelyWrong(PlanNode query, Function<BoundedPlan, Expression> isWrong) {
    SplittableRandom random = new SplittableRandom(1);
    long missCount = 0;
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      List<Unit> units = sales.drawPartitions(50, random);
      StageEstimator stage = sales.runGathers(query, variables, units);
      BoundedPlan rows = stage.computeEstimates();
      BoundingContext context = stage.createContext(BoundingContext.ERROR_RATE);
      missCount += Math.min(1, context.countRows(rows.node(), isWrong.apply(rows)));
    }

    assertThat((double) missCount / DRAW_COUNT).isLessThanOrEqualTo(0.07);
  }
}
