package dev.cohash.estimation.bounds.window;

import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.MINUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.SortBounder;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.List;

/**
 * Sums a term over the rows that certainly, or possibly, precede each row in an order by uncertain
 * keys. Every row is placed twice, at its earliest and its latest position. A row certainly
 * precedes another if its latest copy is before the other's earliest copy, and possibly if its
 * earliest copy is before the other's latest copy.
 */
final class PrecedingRows {
  private final BoundedPlan input;
  private final List<Variable> partitionBy;
  private final List<SortKey> order;
  private final boolean breaksTies;
  private final BoundingContext context;
  private final Variable isLatest;
  private final List<WindowCall> runningCalls = new ArrayList<>();
  private final List<WindowCall> copyCalls = new ArrayList<>();

  /**
   * @param breaksTies whether rows that tie are ordered as their estimates are; otherwise they
   *     possibly precede each other
   */
  PrecedingRows(
      BoundedPlan input,
      List<Variable> partitionBy,
      List<SortKey> order,
      boolean breaksTies,
      BoundingContext context) {
    this.input = input;
    this.partitionBy = partitionBy;
    this.order = order;
    this.breaksTies = breaksTies;
    this.context = context;
    this.isLatest = context.createVariable("is_latest", DataType.BOOLEAN);
  }

  /** Returns the sum over the rows that certainly precede a row, without that row. */
  Expression sumCertainlyPreceding(Expression term) {
    return addRunningSum(selectCase(isLatest, createCoalesce(term, ZERO), ZERO));
  }

  /** Returns the sum over a row and the rows that possibly precede it. */
  Expression sumPossiblyPreceding(Expression term) {
    Variable running = addRunningSum(selectCase(isLatest, ZERO, createCoalesce(term, ZERO)));
    Variable output = context.createVariable("preceding", DataType.DOUBLE);
    copyCalls.add(
        new WindowCall(
            output,
            WindowCall.Function.MAX,
            List.of(keepWhere(isLatest, running)),
            WindowFrames.WHOLE_PARTITION));
    return output;
  }

  boolean hasSums() {
    return !runningCalls.isEmpty();
  }

  /** Returns {@code node} with the sums. {@code rowNumber} is unique, in the order of estimates. */
  PlanNode appendSums(PlanNode node, Variable rowNumber) {
    if (!hasSums()) {
      return node;
    }
    Batch copies =
        Batch.fromRows(List.of(DataType.BOOLEAN), List.of(List.of(false), List.of(true)));
    PlanNode doubled =
        new PlanNode.Join(
            JoinType.INNER,
            node,
            new PlanNode.Values(List.of(isLatest), copies),
            List.of(),
            Literal.TRUE);
    ProjectionBuilder columns = new ProjectionBuilder(context);
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : order) {
      if (input.isUncertain(key.variable())) {
        BoundedValue value = input.getValue(key.variable());
        Expression position =
            selectCase(isLatest, getLatestPosition(key, value), getEarliestPosition(key, value));
        keys.add(new SortKey(columns.bindVariable(position), false, false));
      }
      if (!input.isUncertain(key.variable()) || ValueEncoding.isOpaque(key.variable().type())) {
        keys.addAll(SortBounder.bindEstimateKeys(input, List.of(key), columns));
      }
    }
    if (breaksTies) {
      keys.add(new SortKey(rowNumber, false, false));
    }
    keys.add(new SortKey(isLatest, false, false));
    PlanNode summed =
        new PlanNode.Window(
            columns.buildPlan(doubled), partitionBy, keys, List.copyOf(runningCalls));
    return new PlanNode.Filter(
        WindowFrames.appendCalls(summed, List.of(rowNumber), List.of(), copyCalls),
        createNot(isLatest));
  }

  /** Returns the first position that {@code value} may have, as a number that ascends. */
  static Expression getEarliestPosition(SortKey key, BoundedValue value) {
    Expression position = getPosition(key, key.descending() ? value.high() : value.low());
    return key.nullsFirst()
        ? selectCase(value.isNullPossible(), MINUS_INFINITY, position)
        : createCoalesce(position, PLUS_INFINITY);
  }

  static Expression getLatestPosition(SortKey key, BoundedValue value) {
    Expression position = getPosition(key, key.descending() ? value.low() : value.high());
    return key.nullsFirst()
        ? createCoalesce(position, MINUS_INFINITY)
        : selectCase(value.isNullPossible(), PLUS_INFINITY, position);
  }

  /** NaN is above every number, even when it is negated, so it takes the position of infinity. */
  private static Expression getPosition(SortKey key, Expression end) {
    Expression number =
        key.variable().type().kind().isFloatingPoint()
            ? selectCase(isLess(PLUS_INFINITY, end), PLUS_INFINITY, end)
            : end;
    return key.descending() ? applyFunction(ScalarFunction.NEGATE, number) : number;
  }

  /** Returns an upper bound of the unseen rows that precede a row with {@code seenPosition}. */
  static Expression countUnseenPreceding(
      BoundedPlan input, List<SortKey> order, Expression seenPosition) {
    return countUnseenPreceding(input, order, seenPosition, BoundingContext.ERROR_RATE);
  }

  /** The same, but it is 0 only if fewer than {@code negligibleMean} such rows are expected. */
  static Expression countUnseenPreceding(
      BoundedPlan input, List<SortKey> order, Expression seenPosition, double negligibleMean) {
    Expression total = ZERO;
    for (UnseenRows rows : input.unseenRows()) {
      UnseenRows.Frequency frequency = rows.frequency();
      Expression count = createDouble(frequency.maxCount());
      if (Double.isFinite(frequency.ratio())) {
        // Unseen rows are no more frequent among the first rows than seen rows from one partition.
        Expression mean = createProduct(seenPosition, createDouble(frequency.ratio()));
        Expression limit = getCountLimit(mean, frequency);
        if (negligibleMean < BoundingContext.ERROR_RATE) {
          limit =
              createGreatest(
                  limit, selectCase(isLess(mean, createDouble(negligibleMean)), ZERO, ONE));
        }
        count = createLeast(count, createSum(limit, createDouble(frequency.countClusteredRows())));
      }
      if (!order.isEmpty()) {
        SortKey key = order.getFirst();
        Expression latest = getLatestPosition(key, input.getValue(key.variable()));
        count =
            selectCase(isAtMost(createDouble(rows.getEarliestPosition(key)), latest), count, ZERO);
      }
      total = createSum(count, total);
    }
    return total;
  }

  /** The upper confidence limit of a negative binomial count, by its Cornish-Fisher expansion. */
  static Expression getCountLimit(Expression mean, UnseenRows.Frequency frequency) {
    double ratio = frequency.ratio();
    // A larger cluster among so few rows is rarely missing.
    Expression clusterSize =
        createLeast(
            createDouble(frequency.clusterSize()),
            createGreatest(
                ONE, createQuotient(mean, createDouble(BoundingContext.ERROR_RATE / 2))));
    double quantile = BoundingContext.NORMAL_QUANTILE;
    Expression deviation =
        applyFunction(
            ScalarFunction.SQRT,
            createProduct(
                createProduct(mean, clusterSize), createDouble(quantile * quantile * (1 + ratio))));
    double skew = (quantile * quantile - 1) / 6 * (1 + 2 * ratio);
    Expression steps = createProduct(clusterSize, createDouble(skew + 0.5));
    return selectCase(
        isLess(mean, createDouble(BoundingContext.ERROR_RATE)),
        ZERO,
        applyFunction(ScalarFunction.FLOOR, createSum(createSum(mean, deviation), steps)));
  }

  private Variable addRunningSum(Expression term) {
    Variable output = context.createVariable("preceding", DataType.DOUBLE);
    runningCalls.add(
        new WindowCall(output, WindowCall.Function.SUM, List.of(term), WindowFrames.RUNNING));
    return output;
  }
}
