package dev.cohash.estimation.bounds.window;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.Arrays;
import java.util.List;

/**
 * Counts the rows of a Window whose values unseen rows may change. That is rare for each row, but
 * not among all the rows that a later operator combines, and all such changes have one direction.
 *
 * @param input materialized if {@code context} can execute plans
 */
record WindowDeviations(PlanNode.Window window, BoundedPlan input, BoundingContext context) {
  /**
   * @param isLikely whether a deviation is too probable to be ignored
   * @param maxCount see {@link RowState#deviationLimit}
   */
  record Deviations(boolean isLikely, double maxCount) {
    static final Deviations NONE = new Deviations(false, 0);

    Deviations addDeviations(Deviations other) {
      return new Deviations(isLikely || other.isLikely, maxCount + other.maxCount);
    }
  }

  Deviations countDeviations() {
    if (!context.isCombined(window)) {
      return new Deviations(exceedsRareEventRate(1), Double.POSITIVE_INFINITY);
    }
    return canMeasureRows()
        ? window.calls().stream()
            .map(this::countDeviations)
            .reduce(Deviations.NONE, Deviations::addDeviations)
        : new Deviations(!hasLikelyNoUnseenRow(), Double.POSITIVE_INFINITY);
  }

  /**
   * Returns whether one row too often has an unseen row at one of {@code span} positions. Each
   * listed row is judged by itself, at a rate that a selection may have lowered.
   */
  boolean exceedsRareEventRate(double span) {
    double maxChance =
        BoundingContext.RARE_EVENT_SHARE * context.getErrorRate() / context.countRareEvents();
    return input.unseenRows().stream()
        .map(UnseenRows::frequency)
        .anyMatch(
            frequency ->
                frequency.maxCount() > 0 && frequency.getPresenceChance(span) >= maxChance);
  }

  /**
   * Returns an upper limit of the unseen rows among {@code span} consecutive rows, given that one
   * of them is too likely to be ignored.
   */
  double limitShift(double span) {
    // A confidence limit holds for one row, but not for the row that an operator selects.
    boolean isSelected =
        context.getErrorRate() < BoundingContext.ERROR_RATE || context.isCombined(window);
    double shift = 0;
    for (UnseenRows rows : input.unseenRows()) {
      UnseenRows.Frequency frequency = rows.frequency();
      shift += isSelected ? frequency.maxCount() : limitUnseenCount(span, frequency, 0);
    }
    return Math.ceil(shift);
  }

  boolean canMeasureRows() {
    return context.canExecute() && input.hasCertainRows();
  }

  private Deviations countDeviations(WindowCall call) {
    return switch (call.function()) {
      case LAG, LEAD ->
          new Deviations(
              !hasLikelyNoUnseenRow(),
              call.arguments().get(1) instanceof Literal(_, Long offset)
                      && input.unseenRows().stream().allMatch(rows -> rows.frequency().isSparse())
                  ? Math.abs((double) offset)
                      * input.unseenRows().stream()
                          .mapToDouble(rows -> rows.frequency().maxCount())
                          .sum()
                  : Double.POSITIVE_INFINITY);
      case ROW_NUMBER, RANK, DENSE_RANK -> {
        double[] sizes = countComparedRows(call);
        yield limitDeviations(Arrays.stream(sizes).sum(), sizes);
      }
      case MIN, MAX -> {
        double[] sizes = measurePartitions(input.node());
        yield limitDeviations(
            WindowFrames.isWholePartition(call.frame(), window.orderBy())
                ? sizes.length
                : Arrays.stream(sizes).sum(),
            sizes);
      }
      default -> new Deviations(!hasLikelyNoUnseenRow(), Double.POSITIVE_INFINITY);
    };
  }

  private boolean hasLikelyNoUnseenRow() {
    return input.unseenRows().stream().allMatch(rows -> rows.frequency().isLikelyEmpty());
  }

  /**
   * Returns, by window partition, the number of rows whose rank is at most the highest that the
   * query distinguishes. Only an unseen row with such a rank changes a result.
   */
  private double[] countComparedRows(WindowCall rank) {
    double maxRank = RankComparisons.findMaxComparedRank(context.getQuery(), rank.output());
    if (rank.function() == WindowCall.Function.ROW_NUMBER || Double.isInfinite(maxRank)) {
      return Arrays.stream(measurePartitions(input.node()))
          .map(size -> Math.min(size, maxRank))
          .toArray();
    }
    return measurePartitions(
        Plans.createFilter(
            new PlanNode.Window(
                input.node(), window.partitionBy(), window.orderBy(), List.of(rank)),
            isAtMost(rank.output(), createBigint((long) maxRank))));
  }

  /**
   * @param seenCount the number of seen rows of the kind that changes the values of others
   * @param sizes by window partition, the number of rows that one such row can change
   */
  private Deviations limitDeviations(double seenCount, double[] sizes) {
    double unseenCount = 0;
    for (UnseenRows rows : input.unseenRows()) {
      unseenCount += limitUnseenCount(seenCount, rows.frequency(), BoundingContext.ERROR_RATE / 2);
    }
    return new Deviations(unseenCount > 0, unseenCount * Arrays.stream(sizes).reduce(1, Math::max));
  }

  /** The limit is at least 1 unless the expected count is below {@code negligibleMean}. */
  private static double limitUnseenCount(
      double seenCount, UnseenRows.Frequency frequency, double negligibleMean) {
    double mean = seenCount * frequency.ratio();
    if (!Double.isFinite(mean)) {
      return frequency.maxCount();
    }
    double limit =
        (Double)
            requireNonNull(
                ConstantEvaluator.evaluateConstant(
                    PrecedingRows.getCountLimit(createDouble(mean), frequency)));
    return Math.min(
        frequency.maxCount(),
        Math.max(limit, mean < negligibleMean ? 0 : 1) + frequency.countClusteredRows());
  }

  /** Returns the row count of each window partition of {@code rows}. */
  private double[] measurePartitions(PlanNode rows) {
    Variable size = context.createVariable("row_count", DataType.BIGINT);
    PlanNode sizes =
        new PlanNode.Aggregate(
            rows,
            window.partitionBy().stream().distinct().toList(),
            List.of(AggregateCall.createCall(size, AggregateFunction.COUNT)));
    return ValueEncoding.encodeColumn(
        context.executePlan(Plans.selectOutputs(sizes, List.of(size))), 0);
  }
}
