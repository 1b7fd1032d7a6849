package dev.cohash.estimation.bounds.window;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SortBounder;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import java.util.ArrayList;
import java.util.List;

/** Bounds a Limit: a row certainly belongs if every position that it may have is in the range. */
public final class LimitBounder {
  private final PlanNode.Limit limit;
  private final BoundingContext context;
  private final double lastPosition;

  /** The expected count of unseen rows in the range below which it assumes that there is none. */
  private final double negligibleMean;

  private BoundedPlan input;

  public LimitBounder(PlanNode.Limit limit, BoundedPlan input, BoundingContext context) {
    this.limit = limit;
    this.input = input;
    this.context = context;
    this.lastPosition =
        limit.count() == null ? Double.POSITIVE_INFINITY : (double) limit.offset() + limit.count();
    negligibleMean = BoundingContext.ERROR_RATE / context.countRareEvents();
  }

  public BoundedPlan boundLimit() {
    List<SortKey> order = input.order();
    if (context.canExecute() && limit.count() != null) {
      dropDistantRows(order);
    }
    ProjectionBuilder before = new ProjectionBuilder(context);
    // A group that was not seen has no estimate to be ranked by.
    Expression isRanked =
        createAnd(
            input.state().estimated(),
            negatePredicate(
                createOr(
                    order.stream().map(key -> input.getValue(key.variable()).unseen()).toList())));
    List<SortKey> estimateOrder = new ArrayList<>();
    estimateOrder.add(new SortKey(before.bindVariable(isRanked), true, false));
    estimateOrder.addAll(SortBounder.bindEstimateKeys(input, order, before));
    estimateOrder.add(new SortKey(before.bindVariable(input.state().certain()), true, false));
    Variable rowNumber = context.createVariable("row_number", DataType.BIGINT);
    PlanNode node =
        WindowFrames.appendRowNumber(
            before.buildPlan(input.node()), rowNumber, List.of(), estimateOrder);

    Expression position = createCast(rowNumber, DataType.DOUBLE);
    Expression earliest = position;
    Expression latest = position;
    if (!input.state().isCertain()
        || order.stream().anyMatch(key -> input.isUncertain(key.variable()))) {
      PrecedingRows preceding = new PrecedingRows(input, List.of(), order, true, context);
      earliest =
          createSum(
              preceding.sumCertainlyPreceding(selectCase(input.state().certain(), ONE, ZERO)), ONE);
      latest = preceding.sumPossiblyPreceding(ONE);
      node = preceding.appendSums(node, rowNumber);
    }
    ProjectionBuilder after = new ProjectionBuilder(context);
    if (!order.isEmpty()) {
      latest =
          after.bindExpression(
              createSum(
                  latest,
                  PrecedingRows.countUnseenPreceding(input, order, latest, negligibleMean)));
    }
    RowState restricted =
        input
            .state()
            .restrictRows(
                createAnd(isRanked, isInRange(position, position)), isInRange(earliest, latest));
    RowState state =
        after.bindState(new RowState(restricted.estimated(), restricted.certain(), ZERO));
    node =
        new PlanNode.Filter(
            after.buildPlan(node), createOr(state.estimated(), isInRange(latest, earliest)));
    List<UnseenRows> unseenRows =
        input.unseenRows().stream()
            .map(rows -> rows.replaceFrequency(limitFrequency(rows.frequency())))
            .toList();
    node = new PlanNode.Sort(node, List.of(new SortKey(rowNumber, false, false)));
    return new BoundedPlan(node, input.values(), state, unseenRows, order);
  }

  private Expression isInRange(Expression firstPosition, Expression finalPosition) {
    return createAnd(
        isLess(createDouble((double) limit.offset()), firstPosition),
        isAtMost(finalPosition, createDouble(lastPosition)));
  }

  private UnseenRows.Frequency limitFrequency(UnseenRows.Frequency frequency) {
    boolean isUnlikely = frequency.ratio() * lastPosition < negligibleMean;
    return frequency.dropSample().limitCount(isUnlikely ? frequency.outlierCount() : lastPosition);
  }

  /** Drops the rows, seen or not, that enough certain rows precede by the first key alone. */
  private void dropDistantRows(List<SortKey> order) {

    if (context.measuresSelection()
        && order.stream().anyMatch(key -> input.isUncertain(key.variable()))) {
      // A row whose sort keys are known cannot be lucky.
      Expression isKnown =
          createAnd(order.stream().map(key -> input.getValue(key.variable()).isCertain()).toList());
      context.recordSelection(
          (long) lastPosition,
          context.countRows(
              input.node(), createAnd(input.state().estimated(), negatePredicate(isKnown))));
    }
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Variable latest =
        columns.bindVariable(
            order.isEmpty()
                ? ZERO
                : PrecedingRows.getLatestPosition(
                    order.getFirst(), input.getValue(order.getFirst().variable())));
    PlanNode positions =
        Plans.selectOutputs(
            columns.buildPlan(Plans.createFilter(input.node(), input.state().certain())),
            List.of(latest));
    Batch last =
        context.executePlan(
            new PlanNode.Limit(
                new PlanNode.Sort(positions, List.of(new SortKey(latest, false, false))),
                Math.max(0, (long) lastPosition - 1),
                1L));
    if (last.rowCount() == 0) {
      return;
    }
    if (order.isEmpty() || lastPosition == 0) {
      // Without an order, any certain rows are a true result.
      input =
          input
              .replaceNode(Plans.createFilter(input.node(), input.state().certain()))
              .replaceUnseenRows(List.of());
      return;
    }
    SortKey key = order.getFirst();
    double threshold = (Double) requireNonNull(last.getValue(0, 0));
    Expression isNear =
        isAtMost(
            PrecedingRows.getEarliestPosition(key, input.getValue(key.variable())),
            createDouble(threshold));
    input =
        input
            .replaceNode(new PlanNode.Filter(input.node(), isNear))
            .replaceUnseenRows(
                input.unseenRows().stream()
                    .filter(rows -> rows.getEarliestPosition(key) <= threshold)
                    .toList());
  }
}
