package dev.cohash.planner.shuffle;

import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createComparison;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.planner.support.PlanCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes ranks and running aggregates in ranges that divide a window partition. Each range
 * computes them over its own rows, and combines them with the totals of the other ranges.
 */
final class RangeTotals {
  private static final Literal ONE = createBigint(1);

  private final Exchanges exchanges;
  private final Relation ranges;
  private final PlanNode.Window window;
  private final Variable sourceIndex;
  private final Variable rangeIndex;

  /** The calls over the rows of one range. */
  private final List<WindowCall> localCalls = new ArrayList<>();

  /** The totals of a window partition in one range. */
  private final List<AggregateCall> totalCalls = new ArrayList<>();

  /** The merged totals of other ranges. */
  private final List<AggregateCall> mergeCalls = new ArrayList<>();

  /** A further total: the number of peer groups. Null unless a call needs it. */
  private @Nullable Variable peerGroupCount;

  /** {@code ranges} are the rows of a range exchange, and the input of {@code window} has those. */
  RangeTotals(Exchanges exchanges, Relation ranges, PlanNode.Window window) {
    this.exchanges = exchanges;
    this.ranges = ranges;
    this.window = window;
    sourceIndex = exchanges.context().createVariable("source_range", DataType.BIGINT);
    rangeIndex = exchanges.context().createVariable("range", DataType.BIGINT);
  }

  static boolean supportsCall(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    boolean isCumulative =
        frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
            && (frame.end().kind() == WindowCall.BoundKind.CURRENT_ROW || endsAtLastRow(call));
    TypeKind kind = call.output().type().kind();
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
      case NTILE -> call.arguments().getFirst() instanceof Literal(_, Long count) && count > 0;
      case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> false;
      case COUNT, MIN, MAX -> isCumulative;
      // The rounding of a floating-point sum must not depend on the boundaries.
      case SUM -> isCumulative && kind.isNumber() && !kind.isFloatingPoint();
    };
  }

  /** Returns whether a supported {@code call} needs the peers of a row in one range. */
  static boolean needsAllPeers(WindowCall call) {
    return switch (call.function()) {
      case ROW_NUMBER, NTILE -> false;
      case COUNT, SUM, MIN, MAX ->
          call.frame().unit() != WindowCall.Unit.ROWS && !endsAtLastRow(call);
      default -> true;
    };
  }

  private static boolean endsAtLastRow(WindowCall call) {
    return call.frame().end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING;
  }

  /** Returns the plan of the window in one range. */
  PlanNode computeWindow() {
    List<Assignment> results = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      results.add(new Assignment(call.output(), createCast(addCall(call), call.output().type())));
    }
    PlanCopy totals =
        new PlanCopy(
            exchanges.broadcastRows(ranges.mapPlans(this::computeTotals)), exchanges.context());
    List<Variable> keys = totals.getVariables(window.partitionBy());
    PlanNode merged =
        new PlanNode.Aggregate(
            Exchanges.appendRangeIndex(totals.getPlan(), rangeIndex),
            keys.stream().distinct().toList(),
            mergeCalls.stream()
                .map(call -> Plans.mapExpressions(call, totals::getExpression))
                .toList());
    PlanNode local =
        new PlanNode.Window(
            window.input(),
            window.partitionBy(),
            window.orderBy(),
            window.tieBreakers(),
            List.copyOf(localCalls));
    List<JoinKey> joinKeys = Exchanges.createJoinKeys(window.partitionBy(), keys);
    return Plans.appendAssignments(
        new PlanNode.Join(JoinType.LEFT, local, merged, joinKeys, Literal.TRUE), results);
  }

  private Expression addCall(WindowCall call) {
    return switch (call.function()) {
      case ROW_NUMBER, RANK -> addPosition(call.function());
      case DENSE_RANK -> {
        if (peerGroupCount == null) {
          peerGroupCount = exchanges.context().createVariable("peer_groups", DataType.BIGINT);
        }
        yield addValues(
            addLocalCount(call.function(), WindowCall.DEFAULT_FRAME),
            mergeTotal(AggregateFunction.SUM, peerGroupCount, ScalarFunction.LESS));
      }
      case PERCENT_RANK ->
          divideAsDouble(
              subtractValues(addPosition(WindowCall.Function.RANK), ONE),
              Expressions.createSelection(
                  ScalarFunction.GREATEST, List.of(subtractValues(addRowCount(), ONE), ONE)));
      case CUME_DIST -> divideAsDouble(addPosition(WindowCall.Function.COUNT), addRowCount());
      case NTILE -> addTile(createCast(call.arguments().getFirst(), DataType.BIGINT));
      default -> addAggregate(call);
    };
  }

  /** The first {@code rowCount % tileCount} tiles have one more row than the others. */
  private Expression addTile(Expression tileCount) {
    Expression index = subtractValues(addPosition(WindowCall.Function.ROW_NUMBER), ONE);
    Expression rowCount = addRowCount();
    Expression smallSize = createArithmetic(ScalarFunction.DIVIDE, rowCount, tileCount);
    Expression largeSize = createArithmetic(ScalarFunction.ADD, smallSize, ONE);
    Expression largeCount = createArithmetic(ScalarFunction.MODULO, rowCount, tileCount);
    Expression largeRowCount = createArithmetic(ScalarFunction.MULTIPLY, largeCount, largeSize);
    Expression tileIndex =
        Expressions.createCase(
            createComparison(ScalarFunction.LESS, index, largeRowCount),
            createArithmetic(ScalarFunction.DIVIDE, index, largeSize),
            createArithmetic(ScalarFunction.DIVIDE, subtractValues(index, largeCount), smallSize));
    return createArithmetic(ScalarFunction.ADD, tileIndex, ONE);
  }

  /** Returns the count that {@code function} computes, plus the rows of the earlier ranges. */
  private Expression addPosition(WindowCall.Function function) {
    return addValues(
        addLocalCount(function, WindowCall.DEFAULT_FRAME), mergeRowCount(ScalarFunction.LESS));
  }

  private Expression addRowCount() {
    return addValues(
        addLocalCount(WindowCall.Function.COUNT, WindowCall.WHOLE_PARTITION_FRAME),
        mergeRowCount(ScalarFunction.NOT_EQUAL));
  }

  private Expression addAggregate(WindowCall call) {
    Variable local = exchanges.context().copyVariable(call.output());
    localCalls.add(new WindowCall(local, call.function(), call.arguments(), call.frame()));
    AggregateFunction function = AggregateFunction.valueOf(call.function().name());
    Variable others =
        mergeTotal(
            getMergeFunction(function),
            addTotal(function, call.arguments(), local.type()),
            endsAtLastRow(call) ? ScalarFunction.NOT_EQUAL : ScalarFunction.LESS);
    return switch (function) {
      case MIN -> Expressions.createSelection(ScalarFunction.LEAST, List.of(local, others));
      case MAX -> Expressions.createSelection(ScalarFunction.GREATEST, List.of(local, others));
      default -> Expressions.createCoalesce(addValues(local, others), others);
    };
  }

  private Variable addLocalCount(WindowCall.Function function, WindowCall.Frame frame) {
    Variable count = exchanges.context().createVariable("local_count", DataType.BIGINT);
    localCalls.add(new WindowCall(count, function, List.of(), frame));
    return count;
  }

  private Variable mergeRowCount(ScalarFunction comparison) {
    return mergeTotal(
        AggregateFunction.SUM,
        addTotal(AggregateFunction.COUNT, List.of(), DataType.BIGINT),
        comparison);
  }

  private Variable addTotal(AggregateFunction function, List<Expression> arguments, DataType type) {
    Variable total = exchanges.context().createVariable("total", type);
    totalCalls.add(new AggregateCall(total, function, arguments, false, null, List.of()));
    return total;
  }

  /** Merges {@code total} over the ranges whose index has {@code comparison} with the own one. */
  private Variable mergeTotal(
      AggregateFunction function, Variable total, ScalarFunction comparison) {
    Variable merged = exchanges.context().copyVariable(total);
    Expression isIncluded = createComparison(comparison, sourceIndex, rangeIndex);
    mergeCalls.add(
        new AggregateCall(merged, function, List.of(total), false, isIncluded, List.of()));
    return merged;
  }

  /** Only the first and the last window partition of {@code range} can continue in another. */
  private PlanNode computeTotals(PlanNode range) {
    Variable position = exchanges.context().createVariable("row_number", DataType.BIGINT);
    Variable count = exchanges.context().createVariable("count", DataType.BIGINT);
    PlanNode totals = aggregatePartitions(range);
    PlanNode numbered =
        new PlanNode.Window(
            totals,
            List.of(),
            Exchanges.createAscendingKeys(window.partitionBy()),
            List.of(
                WindowCall.createRankingCall(position, WindowCall.Function.ROW_NUMBER),
                new WindowCall(
                    count,
                    WindowCall.Function.COUNT,
                    List.of(),
                    WindowCall.WHOLE_PARTITION_FRAME)));
    Expression isEdge =
        Expressions.createOr(
            createComparison(ScalarFunction.EQUAL, position, ONE),
            createComparison(ScalarFunction.EQUAL, position, count));
    return Exchanges.appendRangeIndex(
        Plans.selectOutputs(new PlanNode.Filter(numbered, isEdge), totals.getOutputs()),
        sourceIndex);
  }

  private PlanNode aggregatePartitions(PlanNode range) {
    List<Variable> keys = window.partitionBy().stream().distinct().toList();
    if (peerGroupCount == null) {
      return new PlanNode.Aggregate(range, keys, List.copyOf(totalCalls));
    }
    List<AggregateCall> peerCalls = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(AggregateCall.createCall(peerGroupCount, AggregateFunction.COUNT));
    for (AggregateCall call : totalCalls) {
      Variable partial = exchanges.context().copyVariable(call.output());
      peerCalls.add(call.replaceOutput(partial));
      calls.add(
          AggregateCall.createCall(call.output(), getMergeFunction(call.function()), partial));
    }
    List<Variable> peerKeys =
        Stream.concat(keys.stream(), Plans.getSortVariables(window.orderBy()).stream())
            .distinct()
            .toList();
    return new PlanNode.Aggregate(new PlanNode.Aggregate(range, peerKeys, peerCalls), keys, calls);
  }

  private static AggregateFunction getMergeFunction(AggregateFunction function) {
    return function == AggregateFunction.COUNT ? AggregateFunction.SUM : function;
  }

  /** {@code others} is NULL if no other range has rows of the window partition. */
  private static Expression addValues(Variable local, Variable others) {
    return createArithmetic(
        ScalarFunction.ADD,
        local,
        Expressions.createCoalesce(others, createCast(createBigint(0), others.type())));
  }

  private static Expression subtractValues(Expression minuend, Expression subtrahend) {
    return createArithmetic(ScalarFunction.SUBTRACT, minuend, subtrahend);
  }

  private static Expression divideAsDouble(Expression dividend, Expression divisor) {
    return createArithmetic(
        ScalarFunction.DIVIDE,
        createCast(dividend, DataType.DOUBLE),
        createCast(divisor, DataType.DOUBLE));
  }
}
