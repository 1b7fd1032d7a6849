package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNotNull;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a percentile by the seen values at a lower and a higher rank. The margin between the ranks
 * assumes the worst case, that all rows of a cluster fall on the same side of the percentile.
 */
public final class QuantileBounder {
  /**
   * What may be missing from a group.
   *
   * @param ratio the rows missing at random per seen row
   * @param quantile the critical value of the interval
   * @param clusterSize the most rows that are counted or missing together
   * @param extraRowCount the other rows that may be missing
   * @param isSummedAgain whether the bounds of many groups are added, so that no loss is rare
   * @param range the values of the missing rows
   */
  public record MissingRows(
      double ratio,
      double quantile,
      double clusterSize,
      double extraRowCount,
      boolean isSummedAgain,
      Range range) {}

  /** The window functions that rank the rows of each group by {@code value}. */
  public record Ranks(List<Variable> keys, Variable value, List<WindowCall> calls) {
    public PlanNode appendTo(PlanNode input) {
      return new PlanNode.Window(input, keys, List.of(new SortKey(value, false, false)), calls);
    }
  }

  private final boolean interpolates;
  private final double fraction;
  private final MissingRows missing;
  private final BoundingContext context;

  public QuantileBounder(AggregateCall call, MissingRows missing, BoundingContext context) {
    this.interpolates = call.function() == AggregateFunction.PERCENTILE_CONT;
    this.fraction = ExtremeCalls.findFraction(call).orElseThrow();
    this.missing = missing;
    this.context = context;
  }

  /** A weighted percentile reads groups of values, whose weights are estimated counts. */
  static QuantileBounder createForUnseenRows(
      AggregateCall call,
      Expression argument,
      List<UnseenRows> unseenRows,
      BoundingContext context) {
    double ratio = 0;
    double clusterSize = 1;
    double extraRowCount = 0;
    Range range = Range.EMPTY;
    for (UnseenRows rows : unseenRows) {
      UnseenRows.Frequency frequency = rows.frequency();
      boolean isScaled = call.arguments().size() > 2 && !frequency.isSample();
      if (Double.isFinite(frequency.ratio()) && (frequency.isSample() || isScaled)) {
        ratio = Math.max(ratio, frequency.ratio());
        clusterSize =
            Math.max(clusterSize, frequency.clusterSize() * (isScaled ? 1 + frequency.ratio() : 1));
        extraRowCount += frequency.outlierCount() * (isScaled ? frequency.clusterSize() : 1);
      } else {
        extraRowCount += frequency.maxCount();
      }
      range = range.spanRange(rows.getRange(argument));
    }
    return new QuantileBounder(
        call,
        new MissingRows(
            ratio, BoundingContext.NORMAL_QUANTILE, clusterSize, extraRowCount, false, range),
        context);
  }

  /**
   * Returns the window functions that the terms of the bounds read.
   *
   * @param value a double; rows in which it is NULL are not ranked
   * @param weight the number of rows that a row stands for
   * @param clusterSquares if not null, sums within a group to the sum of its squared cluster sizes
   * @param weightError sums within a group to the rank error that wrong weights can cause
   */
  public Ranks createRanks(
      List<Variable> keys,
      Variable value,
      Expression weight,
      @Nullable Expression clusterSquares,
      Expression weightError) {
    Expression counted =
        keepWhere(
            createIsNotNull(value), createCoalesce(ValueEncoding.encodeExpression(weight), ONE));
    return new Ranks(
        keys,
        value,
        List.of(
            createSumCall(counted, WindowFrames.RUNNING),
            createSumCall(counted, WindowFrames.WHOLE_PARTITION),
            createSumCall(
                clusterSquares == null
                    ? createProduct(counted, createDouble(missing.clusterSize()))
                    : clusterSquares,
                WindowFrames.WHOLE_PARTITION),
            createSumCall(weightError, WindowFrames.WHOLE_PARTITION)));
  }

  /** Like the other overload, for estimated weights. */
  Ranks createRanks(List<Variable> keys, Variable value, BoundedValue weight) {
    // The margin for rows that are missing at random covers the error of the weights too.
    Expression error =
        missing.ratio() > 0
            ? ZERO
            : keepWhere(createIsNotNull(value), createDifference(weight.high(), weight.low()));
    return createRanks(keys, value, weight.estimate(), null, error);
  }

  /** Returns a term whose MIN is the lower bound, or NULL if no row is likely to be missing. */
  public Expression getLowTerm(Ranks ranks) {
    Expression rank =
        applyFunction(
            ScalarFunction.FLOOR,
            createDifference(getCenter(ranks), getMargin(ranks, 1 - fraction)));
    Expression extreme = createLeast(ranks.value(), createDouble(missing.range().low()));
    return keepWhere(
        createAnd(mayMissRows(ranks), isAtMost(rank, getRunningCount(ranks))),
        selectCase(isLess(rank, ONE), extreme, ranks.value()));
  }

  /**
   * Returns a term whose MIN is the upper bound, or NULL if no row is likely to be missing.
   *
   * @param value the greatest of the values that a ranked row stands for
   */
  public Expression getHighTerm(Ranks ranks, Variable value) {
    Expression rank =
        applyFunction(ScalarFunction.CEIL, createSum(getCenter(ranks), getMargin(ranks, fraction)));
    Expression extreme = createGreatest(value, createDouble(missing.range().high()));
    return keepWhere(
        createAnd(
            mayMissRows(ranks),
            isAtMost(createLeast(rank, getRowCount(ranks)), getRunningCount(ranks))),
        selectCase(isLess(getRowCount(ranks), rank), extreme, value));
  }

  private WindowCall createSumCall(Expression term, WindowCall.Frame frame) {
    return new WindowCall(
        context.createVariable("rank", DataType.DOUBLE),
        WindowCall.Function.SUM,
        List.of(term),
        frame);
  }

  private static Expression getRunningCount(Ranks ranks) {
    return ranks.calls().get(0).output();
  }

  private static Expression getRowCount(Ranks ranks) {
    return ranks.calls().get(1).output();
  }

  private static Expression getClusterSquares(Ranks ranks) {
    return createGreatest(ranks.calls().get(2).output(), ONE);
  }

  private static Expression getWeightError(Ranks ranks) {
    return createCoalesce(ranks.calls().get(3).output(), ZERO);
  }

  private Expression mayMissRows(Ranks ranks) {
    if (missing.extraRowCount() > 0 || missing.isSummedAgain()) {
      return createIsNotNull(ranks.value());
    }
    // A group of n rows is in at most n clusters.
    Expression probability =
        createProduct(createSum(getRowCount(ranks), ONE), createDouble(missing.ratio()));
    return createAnd(
        createIsNotNull(ranks.value()),
        createOr(
            isLess(
                createDouble(BoundingContext.RARE_EVENT_SHARE * context.getErrorRate()),
                probability),
            isLess(ZERO, getWeightError(ranks))));
  }

  private Expression getCenter(Ranks ranks) {
    Expression rank = createProduct(getRowCount(ranks), createDouble(fraction));
    return createSum(rank, createDouble(interpolates ? 1 - fraction : 0.5));
  }

  /**
   * Returns the sum of the squared rank shifts of the clusters. A row in the shorter tail shifts
   * the rank most, and that tail may consist of the largest clusters.
   */
  private Expression getRankSquares(Ranks ranks) {
    double tailShare = Math.min(fraction, 1 - fraction);
    Expression squares = getClusterSquares(ranks);
    Expression tailSquares =
        createGreatest(
            createProduct(squares, createDouble(tailShare)),
            createLeast(
                createDifference(
                    squares, createProduct(getRowCount(ranks), createDouble(1 - tailShare))),
                createProduct(
                    getRowCount(ranks),
                    createDouble(tailShare == 0 ? 0 : tailShare * missing.clusterSize()))));
    return createSum(
        createProduct(squares, createDouble(tailShare * tailShare)),
        createProduct(tailSquares, createDouble(1 - 2 * tailShare)));
  }

  /** Returns the margin on the side where one more row moves the rank by {@code shift}. */
  private Expression getMargin(Ranks ranks, double shift) {
    double share = missing.ratio() / (1 + missing.ratio());
    double quantileSquared = missing.quantile() * missing.quantile();
    Expression deviation =
        applyFunction(
            ScalarFunction.SQRT,
            createProduct(getRankSquares(ranks), createDouble(quantileSquared * share)));
    Expression jump =
        createProduct(
            createQuotient(getClusterSquares(ranks), createGreatest(getRowCount(ranks), ONE)),
            createDouble(
                share == 0 ? 0 : shift * (quantileSquared * share * shift + 0.5 * (1 - share))));
    Expression extra = createDouble(shift == 0 ? 0 : shift * missing.extraRowCount());
    // Unbounded clusters or weights make the sum NaN, which LEAST orders above infinity.
    return createLeast(
        createSum(createSum(deviation, jump), createSum(extra, getWeightError(ranks))),
        DoubleExpressions.PLUS_INFINITY);
  }
}
