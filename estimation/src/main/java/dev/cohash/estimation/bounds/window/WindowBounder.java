package dev.cohash.estimation.bounds.window;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.toLiteral;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.aggregate.Reduction;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.SortBounder;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.MonthIntervals;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Bounds the window functions of one Window. */
public final class WindowBounder {
  private final PlanNode.Window window;
  private final BoundedPlan input;
  private final BoundingContext context;
  private final ProjectionBuilder before;
  private final ProjectionBuilder after;
  private final ExpressionBounder bounder;
  private final boolean hasUncertainOrder;
  private final WindowDeviations deviations;
  private final double deviationLimit;
  private final boolean expectsDeviations;

  /** Those of the input. In {@link #input}, they may also count as being beside every seen row. */
  private final List<UnseenRows> unseenRows;

  /** Calls over the rows that belong according to the estimates. */
  private final List<WindowCall> estimatedRowCalls = new ArrayList<>();

  private final List<WindowCall> allRowCalls = new ArrayList<>();

  /** Calls over whole partitions that read the results of the other calls. */
  private final List<WindowCall> dependentCalls = new ArrayList<>();

  /** By the hash of a {@link SampleKey}, calls over the rows of one key in a window partition. */
  private final Map<Variable, List<WindowCall>> keyRowCounts = new LinkedHashMap<>();

  private final PrecedingRows precedingRows;
  private final PrecedingRows precedingPeers;

  public WindowBounder(PlanNode.Window window, BoundedPlan input, BoundingContext context) {
    this.window = window;
    BoundedPlan rows = context.canExecute() ? context.materializePlan(input) : input;
    unseenRows = input.unseenRows();
    deviations = new WindowDeviations(window, rows, context);
    WindowDeviations.Deviations counted = deviations.countDeviations();
    deviationLimit = counted.maxCount();
    expectsDeviations = counted.isLikely();
    this.input =
        expectsDeviations
            ? rows.replaceUnseenRows(
                unseenRows.stream()
                    .map(unseen -> unseen.replaceFrequency(unseen.frequency().assumeAdjacentRow()))
                    .toList())
            : rows;
    this.context = context;
    before = new ProjectionBuilder(context);
    after = new ProjectionBuilder(context);
    bounder = new ExpressionBounder(input, before::bindExpression);
    hasUncertainOrder =
        window.orderBy().stream().anyMatch(key -> input.isUncertain(key.variable()));
    precedingRows = new PrecedingRows(input, window.partitionBy(), window.orderBy(), true, context);
    precedingPeers =
        new PrecedingRows(input, window.partitionBy(), window.orderBy(), false, context);
  }

  public BoundedPlan boundWindow() {
    boolean hasUncertainPartitions = window.partitionBy().stream().anyMatch(input::isUncertain);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(input.values());
    for (WindowCall call : window.calls()) {
      BoundedValue value =
          hasUncertainPartitions
              ? BoundedValue.createUnbounded(addEstimate(call))
              : boundCall(call);
      values.put(call.output(), after.bindValue(value));
    }
    RowState state = input.state().limitDeviations(createDouble(deviationLimit));
    List<SortKey> order = SortBounder.bindEstimateKeys(input, window.orderBy(), before);
    List<SortKey> tieBreakers = SortBounder.bindEstimateKeys(input, window.tieBreakers(), before);
    List<Variable> estimatedPartition = new ArrayList<>();
    window
        .partitionBy()
        .forEach(
            key -> estimatedPartition.add(before.bindVariable(input.getValue(key).estimate())));
    if (!input.state().estimated().equals(Literal.TRUE)) {
      estimatedPartition.add(before.bindVariable(input.state().estimated()));
    }
    PlanNode node = before.buildPlan(input.node());
    for (Map.Entry<Variable, List<WindowCall>> entry : keyRowCounts.entrySet()) {
      List<Variable> keys = new ArrayList<>(estimatedPartition);
      keys.add(entry.getKey());
      node = WindowFrames.appendCalls(node, keys, List.of(), entry.getValue());
    }
    if (estimatedPartition.equals(window.partitionBy())) {
      allRowCalls.addAll(estimatedRowCalls);
    } else {
      node =
          WindowFrames.appendCalls(node, estimatedPartition, order, tieBreakers, estimatedRowCalls);
    }
    node = WindowFrames.appendCalls(node, window.partitionBy(), order, tieBreakers, allRowCalls);
    node = WindowFrames.appendCalls(node, window.partitionBy(), List.of(), dependentCalls);
    if (precedingRows.hasSums() || precedingPeers.hasSums()) {
      Variable rowNumber = context.createVariable("row_number", DataType.BIGINT);
      node = WindowFrames.appendRowNumber(node, rowNumber, List.of(), order);
      node = precedingPeers.appendSums(precedingRows.appendSums(node, rowNumber), rowNumber);
    }
    BoundedPlan result =
        new BoundedPlan(after.buildPlan(node), values, state, unseenRows, List.of());
    return input.unseenRows().isEmpty() || !context.canExecute()
        ? result
        : result.replaceUnseenRows(
            new UnseenWindowRows(window, input.replaceUnseenRows(unseenRows), context)
                .boundUnseenRows());
  }

  private BoundedValue boundCall(WindowCall call) {
    return switch (call.function()) {
      case ROW_NUMBER, RANK -> boundRank(call);
      case DENSE_RANK -> boundDenseRank(call);
      case PERCENT_RANK, CUME_DIST, NTILE -> boundRelativeRank(call);
      case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> boundNeighborValue(call);
      case COUNT, SUM, MIN, MAX -> boundAggregate(call);
    };
  }

  private Variable addEstimate(WindowCall call) {
    List<Expression> arguments =
        call.arguments().stream().map(item -> bounder.boundExpression(item).estimate()).toList();
    return addCall(
        estimatedRowCalls, call.function(), call.output().type(), arguments, call.frame());
  }

  private Variable addCall(
      List<WindowCall> calls,
      WindowCall.Function function,
      DataType type,
      List<Expression> arguments,
      WindowCall.Frame frame) {
    Variable output = context.createVariable("window", type);
    calls.add(
        new WindowCall(
            output,
            function,
            arguments,
            new WindowCall.Frame(frame.unit(), mapBound(frame.start()), mapBound(frame.end()))));
    return output;
  }

  private WindowCall.Bound mapBound(WindowCall.Bound bound) {
    return bound.offset() == null || !input.isUncertain(bound.offset())
        ? bound
        : new WindowCall.Bound(bound.kind(), bounder.boundExpression(bound.offset()).estimate());
  }

  private Variable reducePartition(WindowCall.Function function, Expression term) {
    return reduceRows(function, term, WindowFrames.WHOLE_PARTITION);
  }

  private Variable reduceRows(
      WindowCall.Function function, Expression term, WindowCall.Frame frame) {
    return addCall(allRowCalls, function, DataType.DOUBLE, List.of(term), frame);
  }

  /** Bounds ROW_NUMBER or RANK among the seen rows. */
  private BoundedValue boundSeenRank(WindowCall.Function function) {
    Variable estimate =
        addCall(estimatedRowCalls, function, DataType.BIGINT, List.of(), WindowFrames.RUNNING);
    if (input.state().isCertain() && !hasUncertainOrder) {
      return BoundedValue.createCertain(estimate);
    }
    PrecedingRows preceding = function == WindowCall.Function.RANK ? precedingPeers : precedingRows;
    return BoundedValue.createBounded(
        estimate,
        createSum(
            preceding.sumCertainlyPreceding(selectCase(input.state().certain(), ONE, ZERO)), ONE),
        preceding.sumPossiblyPreceding(ONE));
  }

  private BoundedValue addUnseenPreceding(BoundedValue rank) {
    Expression unseenCount =
        PrecedingRows.countUnseenPreceding(input, window.orderBy(), rank.high());
    return rank.replaceBounds(rank.low(), createSum(rank.high(), unseenCount));
  }

  private BoundedValue boundRank(WindowCall call) {
    return addUnseenPreceding(boundSeenRank(call.function()));
  }

  private BoundedValue boundDenseRank(WindowCall call) {
    Variable estimate = addEstimate(call);
    BoundedValue rank = boundSeenRank(WindowCall.Function.RANK);
    Expression tieCount =
        createDifference(
            ValueEncoding.encodeExpression(rank.estimate()),
            ValueEncoding.encodeExpression(estimate));
    Expression high = addUnseenPreceding(rank).high();
    return BoundedValue.createBounded(
        estimate,
        createGreatest(createDifference(rank.low(), tieCount), ONE),
        hasUncertainOrder || !input.state().isCertain() ? high : createDifference(high, tieCount));
  }

  /** Bounds a function of the share of the partition's rows that precede a row. */
  private BoundedValue boundRelativeRank(WindowCall call) {
    Variable estimate = addEstimate(call);
    BoundedValue rank =
        boundSeenRank(
            call.function() == WindowCall.Function.NTILE
                ? WindowCall.Function.ROW_NUMBER
                : WindowCall.Function.RANK);
    Expression rowCount = reducePartition(WindowCall.Function.SUM, ONE);
    Expression certainCount =
        reducePartition(WindowCall.Function.SUM, selectCase(input.state().certain(), ONE, ZERO));
    Expression positionWidth = createDifference(rank.high(), rank.low());
    Expression rowMargin =
        createSum(
            createSum(positionWidth, createDifference(rowCount, certainCount)),
            getUnseenMargin(rank, rowCount));
    Expression margin =
        after.bindExpression(
            createQuotient(rowMargin, createGreatest(createDifference(certainCount, ONE), ONE)));
    Expression encoded = ValueEncoding.encodeExpression(estimate);
    if (call.function() != WindowCall.Function.NTILE) {
      return BoundedValue.createBounded(
          estimate,
          createGreatest(createDifference(encoded, margin), ZERO),
          createLeast(createSum(encoded, margin), ONE));
    }
    Expression bucketCount =
        ValueEncoding.encodeExpression(
            bounder.boundExpression(call.arguments().getFirst()).estimate());
    Expression share =
        createQuotient(
            createDifference(ValueEncoding.encodeExpression(rank.estimate()), ONE), rowCount);
    // The leading buckets hold one row more than the others.
    Expression slack =
        createSum(margin, createQuotient(bucketCount, createProduct(rowCount, createDouble(4))));
    UnaryOperator<Expression> toBucket =
        end ->
            createLeast(
                createSum(
                    applyFunction(
                        ScalarFunction.FLOOR,
                        createProduct(createGreatest(end, ZERO), bucketCount)),
                    ONE),
                bucketCount);
    Expression isCertain = isEqual(margin, ZERO);
    BoundedValue tile =
        BoundedValue.createBounded(
            estimate,
            selectCase(
                isCertain,
                encoded,
                createLeast(encoded, toBucket.apply(createDifference(share, slack)))),
            selectCase(
                isCertain,
                encoded,
                createGreatest(encoded, toBucket.apply(createSum(share, slack)))));
    double minTileSize = input.getSupportThresholds().getMinRowCount();
    return minTileSize > 1
        ? tile.replaceSupport(
            createQuotient(rowCount, createProduct(bucketCount, createDouble(minTileSize))))
        : tile;
  }

  /** Returns by how many seen rows the unseen rows may shift the share that precedes a row. */
  private Expression getUnseenMargin(BoundedValue rank, Expression rowCount) {
    Expression margin = ZERO;
    for (UnseenRows rows : input.unseenRows()) {
      UnseenRows.Frequency frequency = rows.frequency();
      Expression shift = createDouble(frequency.maxCount());
      if (frequency.isSample()) {
        double scale =
            Math.pow(BoundingContext.NORMAL_QUANTILE, 2)
                * frequency.clusterSize()
                * frequency.ratio()
                / (1 + frequency.ratio());
        Expression followingShare =
            createQuotient(createSum(createDifference(rowCount, rank.low()), ONE), rowCount);
        Expression variance =
            createProduct(createProduct(rank.high(), followingShare), createDouble(scale));
        shift =
            createSum(
                applyFunction(ScalarFunction.SQRT, variance),
                createDouble(scale + 0.5 + frequency.outlierCount()));
      }
      margin = createSum(shift, margin);
    }
    return margin;
  }

  private boolean hasSparseUnseenRows(double span) {
    return input.unseenRows().stream().allMatch(rows -> rows.frequency().isSparse(span));
  }

  /** Returns whether an unseen row at one of {@code span} positions is too likely to be ignored. */
  private boolean expectsShift(double span) {
    return expectsDeviations
        || !hasSparseUnseenRows(span)
        || (span > 1 && deviations.exceedsRareEventRate(span));
  }

  /**
   * Returns whether the rows that {@code call} reads among the estimated rows are the true ones.
   */
  private Expression hasTrueNeighbors(WindowCall call) {
    if (hasUncertainOrder || expectsShift(WindowSpans.getSpan(call))) {
      return Literal.FALSE;
    }
    return input.state().isCertain()
        ? Literal.TRUE
        : isEqual(
            reducePartition(
                WindowCall.Function.MIN, selectCase(input.state().certain(), ONE, ZERO)),
            ONE);
  }

  private BoundedValue boundNeighborValue(WindowCall call) {
    Variable estimate = addEstimate(call);
    List<BoundedValue> arguments =
        call.arguments().stream()
            .map(bounder::boundExpression)
            .map(MonthIntervals::openForMerging)
            .toList();
    BoundedValue value = arguments.getFirst();
    // LAG and LEAD have a default value as their third argument.
    BoundedValue fallback =
        arguments.size() > 2 ? arguments.get(2) : BoundedValue.createCertain(NULL_DOUBLE);
    List<Expression> parts = new ArrayList<>(List.of(estimate));
    for (int index = 1; index < value.getParts().size(); index++) {
      List<Expression> partArguments =
          new ArrayList<>(arguments.stream().map(BoundedValue::estimate).toList());
      Expression part = value.getParts().get(index);
      partArguments.set(0, part);
      if (arguments.size() > 2) {
        partArguments.set(2, fallback.getParts().get(index));
      }
      Variable shifted =
          addCall(estimatedRowCalls, call.function(), part.type(), partArguments, call.frame());
      parts.add(part.type().equals(DataType.BOOLEAN) ? isTrue(shifted) : shifted);
    }
    BoundedValue neighbor = BoundedValue.fromParts(parts);
    // Among certain rows, a rare unseen neighbor resembles some seen row of its window partition.
    boolean resemblesSeenRows = input.hasCertainRows() && hasSparseUnseenRows(1);
    Range unseenRange =
        input.unseenRows().stream()
            .filter(_ -> !resemblesSeenRows)
            .map(rows -> rows.getRange(call.arguments().getFirst()))
            .reduce(Range.EMPTY, Range::spanRange);
    BoundedValue unseen =
        BoundedValue.createInRange(
            estimate, ValueEncoding.isOpaque(estimate.type()) ? Range.UNBOUNDED : unseenRange);
    Expression isTrueNeighbor = hasTrueNeighbors(call);
    WindowCall.Frame candidates =
        resemblesSeenRows ? findCandidateNeighbors(call) : WindowFrames.WHOLE_PARTITION;
    // Unseen rows can move such a value only from the seen neighbor's toward the row's own.
    Expression isBetween =
        readsLeadingSortKey(call)
            ? after.bindExpression(
                negatePredicate(createOr(isAbsent(estimate), isAbsent(value.estimate()))))
            : Literal.FALSE;
    BoundedValue result =
        new BoundedValue(
            estimate,
            selectCase(
                isTrueNeighbor,
                neighbor.low(),
                selectCase(
                    isBetween,
                    createLeast(neighbor.low(), value.low()),
                    createLeast(
                        reduceRows(WindowCall.Function.MIN, value.low(), candidates),
                        fallback.low(),
                        unseen.low()))),
            selectCase(
                isTrueNeighbor,
                neighbor.high(),
                selectCase(
                    isBetween,
                    createGreatest(neighbor.high(), value.high()),
                    createGreatest(
                        reduceRows(WindowCall.Function.MAX, value.high(), candidates),
                        fallback.high(),
                        unseen.high()))),
            createOr(neighbor.mayBeNull(), negatePredicate(createOr(isTrueNeighbor, isBetween))),
            neighbor.unseen(),
            neighbor.unvalidated(),
            BoundedValue.findLeastSupport(
                Stream.of(
                    value.hasFullSupport() ? ONE : neighbor.support(),
                    // An unseen group may precede a row in every sample, whatever the others show.
                    input.unseenRows().stream().allMatch(rows -> rows.frequency().isSample())
                        ? ONE
                        : selectCase(isTrueNeighbor, ONE, ZERO))));
    return RoundingErrors.widenUnless(isTrueNeighbor, after.bindValue(result));
  }

  /** Returns the seen rows of which {@code call} reads one, unless it reads an unseen row. */
  private WindowCall.Frame findCandidateNeighbors(WindowCall call) {
    boolean isLag = call.function() == WindowCall.Function.LAG;
    if (!expectsDeviations
        && (isLag || call.function() == WindowCall.Function.LEAD)
        && call.arguments().get(1) instanceof Literal(_, Long offset)
        && offset != Long.MIN_VALUE) {
      double span = WindowSpans.getSpan(call);
      double shift = deviations.limitShift(span);
      if (shift < span) {
        return WindowSpans.findShiftedNeighbors(isLag ? -offset : offset, shift);
      }
    }
    return WindowFrames.WHOLE_PARTITION;
  }

  /** Returns whether {@code call} is LAG or LEAD of the first sort key, among certain rows. */
  private boolean readsLeadingSortKey(WindowCall call) {
    return (call.function() == WindowCall.Function.LAG
            || call.function() == WindowCall.Function.LEAD)
        && input.hasCertainRows()
        && !window.orderBy().isEmpty()
        && call.arguments().getFirst().equals(window.orderBy().getFirst().variable())
        && !ValueEncoding.isOpaque(call.output().type())
        && call.arguments().getLast() instanceof Literal fallback
        && fallback.value() == null;
  }

  private BoundedValue boundAggregate(WindowCall call) {
    Expression argument = Reduction.getAggregatedValue(call.arguments(), null);
    RowState state = input.state();
    List<UnseenRows> addedRows = input.unseenRows();
    Reduction.Reducer reducer =
        createReducer(
            call.frame(),
            (function, term, type, side) -> reduceFrame(call, function, term, type, side));
    Reduction reduction = new Reduction(reducer, state, addedRows);
    if (WindowFrames.countsNeighbors(call.frame())) {
      double span = WindowSpans.getSpan(call);
      if (expectsShift(span) && canShrinkFrame(call.frame())) {
        reduction = createShiftedReduction(call.frame(), argument);
      } else {
        // Unseen rows replace neighbors rather than add to them.
        reduction =
            new Reduction(
                reducer,
                new RowState(state.estimated(), state.certain(), ZERO),
                addedRows.stream()
                    .filter(_ -> expectsShift(span))
                    .map(rows -> rows.replaceFrequency(rows.frequency().dropSample()))
                    .toList());
      }
    }
    BoundedValue value = MonthIntervals.openForMerging(bounder.boundExpression(argument));
    // Even among certain rows, the frame may hold another one with the same encoding.
    boolean hasUncertainFrame =
        hasUncertainOrder && !WindowFrames.isWholePartition(call.frame(), window.orderBy());
    BoundedValue result =
        reduction.boundCall(
            AggregateFunction.valueOf(call.function().name()),
            call.output().type(),
            argument,
            hasUncertainFrame ? RoundingErrors.widenBounds(value) : value);
    return value.hasFullSupport()
        ? result
        : result.limitSupport(
            addCall(
                estimatedRowCalls,
                WindowCall.Function.SUM,
                DataType.DOUBLE,
                List.of(value.getAddedSupport()),
                call.frame()));
  }

  /**
   * Returns {@code terms} with a lower bound of the count of keys in {@code frame}: the rows of one
   * key in a window partition add up to 1.
   */
  private Reduction.Reducer createReducer(WindowCall.Frame frame, Reduction.Reducer terms) {
    return new Reduction.Reducer() {
      @Override
      public Expression reduceTerm(
          AggregateFunction function, Expression term, DataType type, Reduction.Side side) {
        return terms.reduceTerm(function, term, type, side);
      }

      @Override
      public Expression hasMinKeyCount(SampleKey key, Expression predicate) {
        Variable rowCount = context.createVariable("key_row_count", DataType.DOUBLE);
        keyRowCounts
            .computeIfAbsent(before.bindVariable(key.hash()), _ -> new ArrayList<>())
            .add(
                new WindowCall(
                    rowCount,
                    WindowCall.Function.SUM,
                    List.of(keepWhere(predicate, ONE)),
                    WindowFrames.WHOLE_PARTITION));
        return isLess(
            createDouble(key.minKeyCount()),
            addCall(
                estimatedRowCalls,
                WindowCall.Function.SUM,
                DataType.DOUBLE,
                List.of(keepWhere(predicate, createQuotient(ONE, rowCount))),
                frame));
      }
    };
  }

  private boolean canShrinkFrame(WindowCall.Frame frame) {
    return context.canExecute()
        && !hasUncertainOrder
        && input.state().isCertain()
        && Double.isFinite(WindowSpans.getOffsetSpan(frame));
  }

  /**
   * Reduces the seen rows that stay in {@code frame}, and allows any value, seen or not, at each
   * position that unseen rows may shift. Toward an unbounded end, unseen rows add to the frame.
   */
  private Reduction createShiftedReduction(WindowCall.Frame frame, Expression argument) {
    double shift = deviations.limitShift(WindowSpans.getOffsetSpan(frame));
    WindowCall.Frame retained = WindowSpans.shrinkFrame(frame, shift);
    RowState state = input.state();
    List<UnseenRows> addedRows = new ArrayList<>();
    if (WindowSpans.isUnbounded(frame)) {
      addedRows.addAll(input.unseenRows());
    } else {
      state = new RowState(state.estimated(), state.certain(), ZERO);
    }
    addedRows.add(
        new UnseenRows(
            RangeEvaluator.measureRanges(
                input, List.copyOf(Expressions.getVariables(argument)), context),
            UnseenRows.Frequency.createLimited(WindowSpans.countShiftedRows(frame, shift)),
            null));
    return new Reduction(
        createReducer(
            frame,
            (aggregate, term, type, side) -> {
              WindowCall.Function function = WindowCall.Function.valueOf(aggregate.name());
              return side == Reduction.Side.ESTIMATE
                  ? addCall(estimatedRowCalls, function, type, List.of(term), frame)
                  : addCall(allRowCalls, function, type, List.of(term), retained);
            }),
        state,
        addedRows);
  }

  private Expression reduceFrame(
      WindowCall call,
      AggregateFunction aggregate,
      Expression term,
      DataType type,
      Reduction.Side side) {
    WindowCall.Frame frame = call.frame();
    WindowCall.Function function = WindowCall.Function.valueOf(aggregate.name());
    if (side == Reduction.Side.ESTIMATE) {
      return addCall(estimatedRowCalls, function, type, List.of(term), frame);
    }
    if (WindowFrames.isWholePartition(frame, window.orderBy())
        || !(hasUncertainOrder || WindowFrames.countsNeighbors(frame))) {
      return addCall(allRowCalls, function, type, List.of(term), frame);
    }
    boolean isLow = side == Reduction.Side.LOW;
    Expression outward = isLow ? createLeast(term, ZERO) : createGreatest(term, ZERO);
    if (function == WindowCall.Function.SUM && WindowFrames.isCumulative(frame)) {
      PrecedingRows preceding =
          frame.unit() == WindowCall.Unit.ROWS ? precedingRows : precedingPeers;
      Expression inward = isLow ? createGreatest(term, ZERO) : createLeast(term, ZERO);
      return createSum(
          createSum(preceding.sumCertainlyPreceding(inward), inward),
          preceding.sumPossiblyPreceding(outward));
    }
    // The frame is some subset of the partition.
    Expression anyFrame = NULL_DOUBLE;
    if (type.kind() == TypeKind.BOOLEAN) {
      anyFrame = toLiteral(!isLow);
    } else if (function == WindowCall.Function.SUM) {
      anyFrame = reducePartition(function, outward);
    } else if (isLow == (function == WindowCall.Function.MIN)) {
      anyFrame = reducePartition(function, term);
    }
    return selectCase(
        hasTrueNeighbors(call),
        addCall(estimatedRowCalls, function, type, List.of(term), frame),
        anyFrame);
  }
}
