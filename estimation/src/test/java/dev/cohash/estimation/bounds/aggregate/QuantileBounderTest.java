package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.TestContexts;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class QuantileBounderTest {
  /** With 10 clusters seen and 1% missing, one more is missing in a tenth of the samples. */
  @Test
  void allowsForOneWholeMissingCluster() {
    BoundingContext context = TestContexts.createContext();
    Variable value = context.createVariable("value", DataType.DOUBLE);
    Variable output = context.createVariable("output", DataType.DOUBLE);
    QuantileBounder bounder =
        new QuantileBounder(
            AggregateCall.createCall(
                output, AggregateFunction.PERCENTILE_DISC, value, createDouble(0.5)),
            new QuantileBounder.MissingRows(0.01, 1.96, 100, 0, false, Range.UNBOUNDED),
            context);
    QuantileBounder.Ranks ranks = bounder.createRanks(List.of(), value, ONE, null, ZERO);
    PlanNode rows =
        Plans.createValues(
            List.of(value),
            IntStream.rangeClosed(1, 1000).mapToObj(rank -> List.of((double) rank)).toList());

    Batch high =
        context.executePlan(
            new PlanNode.Aggregate(
                ranks.appendTo(rows),
                List.of(),
                List.of(
                    AggregateCall.createCall(
                        output, AggregateFunction.MIN, bounder.getHighTerm(ranks, value)))));

    assertThat(ValueEncoding.encodeColumn(high, 0)[0]).isBetween(550.0, 570.0);
  }
}
