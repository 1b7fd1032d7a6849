package dev.cohash.estimation.bounds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sum of so many independent groups that there are only eight replicates. */
final class ReplicateEnvelopeTest {
  private static final int GROUP_COUNT = 25_000;

  /** The largest of eight changes would miss in one of nine samples. */
  @Test
  void allowsForTheErrorOfADeviationOfFewReplicates() {
    double meanMargin =
        IntStream.range(0, 20)
            .mapToDouble(index -> computeMargin(100 + index))
            .average()
            .orElseThrow();

    assertThat(meanMargin / Math.sqrt(GROUP_COUNT)).isBetween(2.1, 2.7);
  }

  /** Each group has {@code estimate} and the standard error 1. */
  private static double computeMargin(double estimate) {
    BoundingContext context = TestContexts.createContext();
    Variable total = context.createVariable("total", DataType.DOUBLE);
    GroupErrors.Column column =
        new GroupErrors.Column(
            true,
            repeatValue(estimate),
            repeatValue(1),
            repeatValue(0),
            repeatValue(0),
            GroupErrors.UnseenAmounts.NONE,
            totals -> totals.apply(total),
            0.1);
    GroupErrors errors =
        new GroupErrors(
            new PlanNode.Values(List.of(), new Batch(List.of(), List.of(), GROUP_COUNT)),
            Map.of(total, column),
            repeatValue(1000),
            0.1,
            0,
            new Clustering(1, 1, repeatValue(1), true),
            false);
    Source source =
        new Source() {
          @Override
          public BoundedPlan boundRows(BoundingContext unusedContext) {
            throw new AssertionError("the replicates read only describeErrors");
          }

          @Override
          public Optional<GroupErrors> describeErrors(BoundingContext unusedContext) {
            return Optional.of(errors);
          }
        };
    PlanNode.Aggregate sum =
        new PlanNode.Aggregate(
            new PlanNode.Input(0, List.of(total)),
            List.of(),
            List.of(
                AggregateCall.createCall(
                    context.createVariable("sum", DataType.DOUBLE), AggregateFunction.SUM, total)));
    ReplicatePlan plan =
        ReplicatePlan.createPlan(sum, _ -> source, context, new SplittableRandom(1)).orElseThrow();
    Range interval = new ReplicateEnvelope(plan, 1, context).computeInterval(0, 0);
    double center = estimate * GROUP_COUNT;
    return Math.min(center - interval.low(), interval.high() - center);
  }

  private static double[] repeatValue(double value) {
    return DoubleStream.generate(() -> value).limit(GROUP_COUNT).toArray();
  }
}
