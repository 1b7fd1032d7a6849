package dev.cohash.estimation.bounds.replicate;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.TestContexts;
import dev.cohash.estimation.bounds.source.BlockDeletions;
import dev.cohash.estimation.bounds.source.Clustering;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.Range;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Each term by itself, on groups whose errors are given. On sampled data, the other terms would
 * mask it.
 */
final class ReplicateEnvelopeTest {
  private final BoundingContext context = TestContexts.createContext();
  private final Variable total = context.createVariable("total", DataType.DOUBLE);
  private final Variable secondTotal = context.createVariable("second_total", DataType.DOUBLE);

  private List<Variable> totals = List.of(total);
  private int groupCount = 2000;
  private double missingShare = 0.1;
  private IntToDoubleFunction estimates = _ -> 100;
  private IntToDoubleFunction standardErrors = _ -> 1;
  private IntToDoubleFunction supports = _ -> 1000;
  private double bias;
  private @Nullable BlockDeletions blocks;
  private double maxFamilySize = 1;
  private double meanFamilySize = 1;
  private GroupErrors.UnseenAmounts unseenAmounts = GroupErrors.UnseenAmounts.NONE;

  /** So many groups get only eight replicates, whose largest would miss in one of nine samples. */
  @Test
  void allowsForTheErrorOfADeviationOfFewReplicates() {
    groupCount = 25_000;

    double meanMargin = drawMargins().stream().mapToDouble(Double::doubleValue).sum() / 20;

    assertThat(meanMargin / Math.sqrt(groupCount)).isBetween(2.1, 2.7);
  }

  /** In 4% of the replicates, the first group loses one of two units, which changes it by 10. */
  @Test
  void allowsForARareChangeThatExceedsTheDeviation() {
    missingShare = 0.02;
    supports = group -> group == 0 ? 2 : 1000;
    standardErrors = group -> group == 0 ? 2 : 0.001;

    assertThat(Quantiles.median().compute(drawMargins())).isBetween(9.0, 11.0);
  }

  /** With S = 50 and G = 100, the variance of 100 grows S / (1 − S/G) times. */
  @Test
  void allowsForTheVarianceThatScalingRemoves() {
    groupCount = 100;
    maxFamilySize = 50;
    meanFamilySize = 50;

    assertThat(Quantiles.median().compute(drawMargins())).isBetween(196.0, 250.0);
  }

  /** Each deletion moves all groups by 1, where independent errors move their sum by about 45. */
  @Test
  void measuresAnErrorThatAllGroupsShare() {
    blocks =
        new BlockDeletions(
            List.of(),
            1.0 / 9,
            DoubleStream.generate(() -> 1.0 / 8).limit(8).toArray(),
            7,
            IntStream.generate(() -> -1).limit(groupCount).toArray(),
            Map.of(
                total,
                IntStream.range(0, 8)
                    .mapToObj(block -> listValues(_ -> block % 2 == 0 ? 99 : 101))
                    .toArray(double[][]::new)));

    // The residuals of 1,575 give a deviation of 1,673, so 3,957 before the skew and the step.
    assertThat(boundSum(total).high() - 100 * groupCount).isBetween(4900.0, 5150.0);
  }

  /** Independent losses would be 30 ± 11 groups. */
  @Test
  void allowsForGroupsThatVanishTogether() {
    missingShare = 0.015;
    supports = _ -> 1;
    standardErrors = _ -> 0.001;
    maxFamilySize = 400;

    assertThat(boundSum(total).high() / 100 - groupCount).isBetween(150.0, 500.0);
  }

  /** Equal errors of variance 1 add 1 to each product. */
  @Test
  void allowsForTheCovarianceOfTwoColumns() {
    totals = List.of(total, secondTotal);
    Expression center = createDouble(100);
    Expression product =
        createProduct(createDifference(total, center), createDifference(secondTotal, center));

    assertThat(boundSum(createSum(product, center)).low() / groupCount).isBetween(98.7, 99.0);
  }

  /** Most groups of 10 units lack none, and then have 95% of their estimate. */
  @Test
  void containsTheUnscaledSumOfSparseGroups() {
    missingShare = 0.05;
    supports = _ -> 10;

    assertThat(boundSum(total).low() / groupCount).isBetween(94.8, 95.0);
  }

  @Test
  void containsTheSumWithoutTheBiasOfEachGroup() {
    bias = 0.5;

    assertThat(boundSum(total).low() / groupCount).isBetween(99.3, 99.5);
  }

  /** Each of 20 unseen rows raises its group 40 above the threshold, which no replicate reaches. */
  @Test
  void addsTheUnseenAmountToSeveralGroups() {
    unseenAmounts = new GroupErrors.UnseenAmounts(new Range(0, 1000), 50, 50);

    assertThat(boundExcess(110, 150)).isBetween(760.0, 801.0);
  }

  /** Only the 20 groups with nearly all the variance are near the threshold. */
  @Test
  void addsTheUnseenAmountToTheGroupsWithTheMostVariance() {
    unseenAmounts = new GroupErrors.UnseenAmounts(new Range(0, 1000), 50, 50);
    estimates = group -> group < 20 ? 100 : 10;
    standardErrors = group -> group < 20 ? 1 : 0.001;

    assertThat(boundExcess(110, 150)).isBetween(480.0, 801.0);
  }

  @Test
  void addsOneUnseenRowToTheOnlyGroupThatItChanges() {
    unseenAmounts = new GroupErrors.UnseenAmounts(new Range(0, 50), 50, 50);
    estimates = group -> group == 7 ? 100 : 10;

    assertThat(boundExcess(110, 1000)).isBetween(40.0, 41.0);
  }

  /** Rows in random groups cancel, and no single group can change by more than 5. */
  @Test
  void allowsForUnseenRowsOnOneSideOfAContrast() {
    unseenAmounts = new GroupErrors.UnseenAmounts(new Range(0, 1000), 1, 1);
    estimates = group -> group % 2 == 0 ? 100 : 200;
    Expression distance =
        applyFunction(
            ScalarFunction.ABS,
            createDifference(createLeast(total, createDouble(205)), createDouble(150)));

    assertThat(boundSum(distance).high() - 50 * groupCount).isBetween(900.0, 1700.0);
  }

  @Test
  void requiresEightRowsBeyondAPercentile() {
    assertThat(isPercentileReliable(0.005)).isTrue();
    assertThat(isPercentileReliable(0.003)).isFalse();
  }

  /** No row reaches the threshold, and parts of the largest root key's size reach it only twice. */
  @Test
  void addsUnseenRootKeysOfEachSizeToSingleGroups() {
    unseenAmounts = new GroupErrors.UnseenAmounts(new Range(0, 1000), 1, 500);
    Expression isLarge =
        selectCase(isLess(createDouble(150), total), createDouble(101), createDouble(100));

    assertThat(boundSum(isLarge).high() - 100 * groupCount).isBetween(13.0, 20.0);
  }

  @Test
  void addsTheWholeUnseenAmountToTheGroupThatOneRowChangesMost() {
    unseenAmounts = new GroupErrors.UnseenAmounts(new Range(0, 100), 20, 20);
    estimates = group -> group == 7 ? 100 : 10;

    assertThat(boundExcess(110, 1000)).isBetween(90.0, 91.0);
  }

  private boolean isPercentileReliable(double fraction) {
    return createEnvelope(AggregateFunction.PERCENTILE_DISC, total, createDouble(fraction))
        .isReliable(0);
  }

  /**
   * Returns the upper bound of the summed excess over {@code threshold}, up to {@code maxTotal}.
   */
  private double boundExcess(double threshold, double maxTotal) {
    Expression clamped =
        createLeast(createGreatest(total, createDouble(threshold)), createDouble(maxTotal));
    return boundSum(clamped).high() - threshold * groupCount;
  }

  /**
   * Returns the smaller margin of the sum for 20 estimates, each of which seeds other replicates.
   */
  private List<Double> drawMargins() {
    return IntStream.range(100, 120)
        .mapToObj(
            estimate -> {
              estimates = _ -> estimate;
              Range interval = boundSum(total);
              double center = (double) estimate * groupCount;
              return Math.min(center - interval.low(), interval.high() - center);
            })
        .toList();
  }

  private Range boundSum(Expression term) {
    return createEnvelope(AggregateFunction.SUM, term).computeInterval(0, 0);
  }

  private ReplicateEnvelope createEnvelope(AggregateFunction function, Expression... arguments) {
    GroupErrors errors = describeGroups();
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
    PlanNode.Aggregate aggregate =
        new PlanNode.Aggregate(
            new PlanNode.Input(0, totals),
            List.of(),
            List.of(
                AggregateCall.createCall(
                    context.createVariable("result", DataType.DOUBLE), function, arguments)));
    ReplicatePlan plan =
        ReplicatePlan.createPlan(aggregate, _ -> source, context, new SplittableRandom(1))
            .orElseThrow();
    return new ReplicateEnvelope(plan, 1, context);
  }

  private GroupErrors describeGroups() {
    Map<Expression, GroupErrors.Column> columns = new LinkedHashMap<>();
    for (Variable column : totals) {
      columns.put(
          column,
          new GroupErrors.Column(
              true,
              listValues(estimates),
              listValues(standardErrors),
              listValues(_ -> bias),
              listValues(_ -> 0),
              unseenAmounts,
              values -> values.apply(column),
              missingShare));
    }
    return new GroupErrors(
        new PlanNode.Values(List.of(), new Batch(List.of(), List.of(), groupCount)),
        columns,
        listValues(supports),
        missingShare,
        0,
        new Clustering(maxFamilySize, meanFamilySize, listValues(_ -> 1), true),
        false,
        blocks);
  }

  private double[] listValues(IntToDoubleFunction valuesByGroup) {
    return IntStream.range(0, groupCount).mapToDouble(valuesByGroup).toArray();
  }
}
