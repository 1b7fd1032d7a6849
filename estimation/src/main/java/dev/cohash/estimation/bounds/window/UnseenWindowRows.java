package dev.cohash.estimation.bounds.window;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import org.apache.commons.statistics.distribution.BinomialDistribution;

/** The values of the functions of a Window in the unseen rows of its materialized input. */
public record UnseenWindowRows(PlanNode.Window window, BoundedPlan input, BoundingContext context) {
  private static final int MAX_SEARCHED_LIMIT = 128;

  /**
   * Bounds the functions in the unseen rows, so that for example a filter on a rank excludes them.
   */
  List<UnseenRows> boundUnseenRows() {
    Map<Expression, Range> inputRanges =
        RangeEvaluator.measureRanges(input, window.input().getOutputs(), context);
    List<UnseenRows> unseenRows = new ArrayList<>();
    for (UnseenRows rows : input.unseenRows()) {
      double precedingCount = 0;
      if (window.partitionBy().isEmpty() && !window.orderBy().isEmpty()) {
        SortKey key = window.orderBy().getFirst();
        Expression latest = PrecedingRows.getLatestPosition(key, input.getValue(key.variable()));
        precedingCount =
            (double)
                context.countRows(
                    input.node(),
                    createAnd(
                        input.state().certain(),
                        isLess(latest, createDouble(rows.getEarliestPosition(key)))));
      }
      Map<Variable, Range> ranges = new HashMap<>();
      for (WindowCall call : window.calls()) {
        ranges.put(call.output(), getUnseenRange(call, precedingCount, inputRanges));
      }
      unseenRows.add(rows.addRanges(ranges));
    }
    return unseenRows;
  }

  /**
   * Returns {@code input}, here the result of the window, with no more unseen rows than can satisfy
   * {@code predicate}: if that limits a row number, few window partitions hold few such rows.
   */
  public BoundedPlan limitByRowNumber(Expression predicate) {
    double maxRowNumber =
        window.calls().stream()
            .filter(call -> call.function() == WindowCall.Function.ROW_NUMBER)
            .mapToDouble(call -> findUpperLimit(call.output(), predicate))
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    double partitionCount = context.getMaxGroupCount(window.input(), window.partitionBy());
    if (!Double.isFinite(maxRowNumber * partitionCount)) {
      return input;
    }
    return input
        .dropSample()
        .limitDeviations(input.state().deviationLimit())
        .replaceUnseenRows(
            input.unseenRows().stream()
                .map(
                    rows ->
                        rows.replaceFrequency(
                            UnseenRows.Frequency.createLimited(
                                Math.min(
                                    maxRowNumber
                                        * limitAffectedPartitions(
                                            partitionCount, maxRowNumber, rows.frequency()),
                                    rows.frequency().maxCount()))))
                .toList());
  }

  /**
   * Returns an upper confidence limit of the window partitions that lack one of their first {@code
   * rowCount} rows. The rows of different root keys are hashed independently, so that is binomial.
   * With any other window partitions, one root key may hold the first rows of all.
   */
  private double limitAffectedPartitions(
      double partitionCount, double rowCount, UnseenRows.Frequency frequency) {
    double probability = rowCount * frequency.ratio() / (1 + frequency.ratio());
    if (!frequency.isSample()
        || !(probability < 1)
        || window.orderBy().stream().anyMatch(key -> input.isUncertain(key.variable()))
        || !context.getSpanningKeys().isListedKey(window.input(), window.partitionBy())) {
      return partitionCount;
    }
    int limit =
        BinomialDistribution.of((int) partitionCount, probability)
            .inverseSurvivalProbability(context.getUnseenErrorRate() / 2);
    return Math.min(partitionCount, Math.max(1, limit) + frequency.outlierCount());
  }

  /** Returns a power of two above which {@code variable} fails {@code predicate}, or infinity. */
  private static double findUpperLimit(Variable variable, Expression predicate) {
    return DoubleStream.iterate(1, limit -> limit <= MAX_SEARCHED_LIMIT, limit -> 2 * limit)
        .filter(
            limit ->
                RangeEvaluator.evaluateRange(
                            predicate,
                            Map.of(variable, new Range(limit + 1, Double.POSITIVE_INFINITY)))
                        .high()
                    < 1)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static Range getUnseenRange(
      WindowCall call, double precedingCount, Map<Expression, Range> inputRanges) {
    IntFunction<Range> argument =
        index -> RangeEvaluator.evaluateRange(call.arguments().get(index), inputRanges);
    return switch (call.function()) {
      case RANK, ROW_NUMBER -> new Range(precedingCount + 1, Double.POSITIVE_INFINITY);
      case DENSE_RANK, COUNT -> new Range(0, Double.POSITIVE_INFINITY);
      case PERCENT_RANK, CUME_DIST -> new Range(0, 1);
      case NTILE -> new Range(1, argument.apply(0).high());
      case LAG, LEAD -> argument.apply(0).spanRange(argument.apply(2));
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE, MIN, MAX -> argument.apply(0);
      case SUM -> argument.apply(0).spanRange(Range.ZERO).scaleRange(Double.POSITIVE_INFINITY);
    };
  }
}
