package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.toLiteral;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.SortBounder;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.UnsharedUnits;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.MonthIntervals;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Bounds an Aggregate over uncertain rows in two steps: a plain Aggregate, which may itself be
 * estimated from some of the partitions, and the derivation of the bounds from its outputs.
 */
public final class AggregateBounder {
  /** Stands for an infinite value in a percentile, where infinities would interpolate to NaN. */
  private static final double SENTINEL = 1e150;

  /** {@code placeholder} will hold one side of {@code output}, an output of the plain Aggregate. */
  private record Placeholder(Variable placeholder, Variable output, Reduction.Side side) {}

  private final PlanNode.Aggregate aggregate;
  private final BoundedPlan input;
  private final BoundingContext context;
  private final List<Variable> plainKeys = new ArrayList<>();
  private final List<AggregateCall> plainCalls = new ArrayList<>();
  private final Map<Variable, AggregateCall> origins = new HashMap<>();
  private final List<Placeholder> placeholders = new ArrayList<>();
  private final List<WindowCall> poolCalls = new ArrayList<>();
  private final Map<Expression, BoundedValue> values = new LinkedHashMap<>();
  private final ProjectionBuilder inputColumns;
  private final List<UnaryOperator<PlanNode>> inputWindows = new ArrayList<>();
  private final Map<WeightedFormula, Map<Variable, Expression>> sumsByFormula =
      new LinkedHashMap<>();
  private final Map<WeightedFormula, SignSketch> sketchesByFormula = new HashMap<>();
  private final UnseenGroups unseenGroups;
  private final RowState rowState;
  private RowState groupState;

  /** Variables that {@link #boundGroups} assigns. The coordinator's input has final weights. */
  private final UnsharedUnits unsharedUnits;

  /** Whether the keys of a row are certain. Any other row may belong to another group. */
  private final Expression hasCertainKeys;

  private @Nullable AggregateCall currentCall;

  /** The leading {@link #plainCalls} that serve the calls themselves; 0 during construction. */
  private int limitedCallCount;

  public AggregateBounder(
      PlanNode.Aggregate aggregate, BoundedPlan input, BoundingContext context) {
    this.aggregate = aggregate;
    this.input = input;
    this.context = context;
    unseenGroups = new UnseenGroups(aggregate, input, context);
    inputColumns = new ProjectionBuilder(context);
    List<Expression> certainties = new ArrayList<>();
    for (Variable key : aggregate.keys()) {
      if (input.isUncertain(key)) {
        certainties.add(input.getValue(key).isCertain());
        inputColumns.assignVariable(key, input.getValue(key).estimate());
      }
      plainKeys.add(key);
    }
    hasCertainKeys = inputColumns.bindExpression(createAnd(certainties));
    // The pool of rows with uncertain keys is added to every group, so it cannot hold estimates.
    RowState inputState =
        certainties.isEmpty() ? input.state() : input.state().limitDeviations(PLUS_INFINITY);
    rowState = inputColumns.bindState(inputState.restrictRows(Literal.TRUE, hasCertainKeys));
    unsharedUnits =
        context.canExecute() || !rowState.isWeighted()
            ? UnsharedUnits.NONE
            : new UnsharedUnits(
                context.createVariable("corrected_ratio", DataType.DOUBLE),
                context.createVariable("uncorrected_ratio", DataType.DOUBLE),
                context.createVariable("missing_share", DataType.DOUBLE));
    Reduction reduction =
        new Reduction(
            this::reduceTerm,
            rowState,
            input.unseenRows(),
            unseenGroups.findExclusions(),
            unsharedUnits);
    groupState =
        aggregate.keys().isEmpty() || rowState.isCertain()
            ? RowState.CERTAIN
            : new RowState(
                reduction.holdsForAnyRow(rowState.estimated(), Reduction.Side.ESTIMATE),
                reduction.holdsForAnyRow(rowState.certain(), Reduction.Side.LOW),
                ZERO);
    for (AggregateCall call : aggregate.calls()) {
      currentCall = call;
      values.put(
          call.output(),
          boundCall(call, isPlainSample(call) ? reduction.dropWeights() : reduction)
              .limitSupport(reduceSupport(call)));
    }
    for (Variable key : unseenGroups.listBoundedKeys()) {
      currentCall = createPlainCall(AggregateFunction.MIN, key.type(), key);
      values.put(key, boundKey(key, reduction));
    }
    limitedCallCount = plainCalls.size();
  }

  /**
   * A group in which a row has certain keys is the true group of those keys. Any other represents
   * the true group of one of its rows, so {@code key} has the bounds of those rows.
   */
  private BoundedValue boundKey(Variable key, Reduction reduction) {
    Reduction.Side side = Reduction.Side.ESTIMATE;
    BoundedValue value = input.getValue(key);
    Expression isKnown = reduction.holdsForAnyRow(hasCertainKeys, side);
    Expression encoded = ValueEncoding.encodeExpression(key);
    Expression low =
        addCall(createPlainCall(AggregateFunction.MIN, DataType.DOUBLE, value.low()), side);
    Expression high =
        addCall(createPlainCall(AggregateFunction.MAX, DataType.DOUBLE, value.high()), side);
    return new BoundedValue(
        key,
        selectCase(isKnown, encoded, low),
        selectCase(isKnown, encoded, high),
        createAnd(negatePredicate(isKnown), reduction.holdsForAnyRow(value.isNullPossible(), side)),
        negatePredicate(reduction.holdsForAnyRow(negatePredicate(value.unseen()), side)));
  }

  /**
   * Returns the {@link BoundedValue#support} of {@code call}. Sums and weighted percentiles pool
   * the contributors of their terms, and no group has more support than its estimated keys.
   */
  private Expression reduceSupport(AggregateCall call) {
    if (!context.canExecute()) {
      return ONE;
    }
    List<Expression> supports = new ArrayList<>();
    boolean isWeighted = call.arguments().size() > 2;
    BoundedValue term =
        isWeighted
            ? boundWeight(call)
            : new ExpressionBounder(input, inputColumns::bindExpression)
                .boundExpression(Reduction.getAggregatedValue(call.arguments(), call.filter()));
    double minRowCount = input.getSupportThresholds().getMinContributorCount();
    if (!term.hasFullSupport()) {
      boolean isPooled =
          isWeighted
              || call.function() == AggregateFunction.SUM
              || call.function() == AggregateFunction.COUNT;
      supports.add(
          reduceSupport(
              isPooled ? AggregateFunction.SUM : AggregateFunction.MAX, term.getAddedSupport()));
    } else if (minRowCount > 1) {
      supports.add(reduceSupport(AggregateFunction.SUM, createDouble(1 / minRowCount)));
    }
    aggregate.keys().stream()
        .map(input::getValue)
        .filter(key -> !key.hasFullSupport())
        .forEach(key -> supports.add(reduceSupport(AggregateFunction.MAX, key.support())));
    return BoundedValue.findLeastSupport(supports.stream());
  }

  private Expression reduceSupport(AggregateFunction function, Expression support) {
    return addCall(createPlainCall(function, DataType.DOUBLE, support), Reduction.Side.ESTIMATE);
  }

  /** Weights only move rows between uncertain values, so the terms of such a call need none. */
  private boolean isPlainSample(AggregateCall call) {
    return rowState.isCertain()
        && !input.isUncertain(Reduction.getAggregatedValue(call.arguments(), call.filter()))
        && !input.unseenRows().isEmpty()
        && input.unseenRows().stream().allMatch(rows -> rows.frequency().isSample());
  }

  /**
   * Makes the groups a weighted sample, given that the matches of each are in one unit of the only
   * incomplete broadcast. Call it before {@link #getPlainAggregate}.
   */
  public void weighGroups() {
    currentCall = createPlainCall(AggregateFunction.COUNT, DataType.BIGINT);
    Expression weightSum =
        WeightedSum.sumWeightedTerm(
            this::reduceTerm,
            keepWhere(rowState.estimated(), rowState.weight()),
            rowState,
            unsharedUnits);
    Expression rowCount =
        reduceSupport(AggregateFunction.SUM, keepWhere(rowState.estimated(), ONE));
    SampleKey key = rowState.sampleKeys().getFirst();
    Expression hash =
        reduceTerm(AggregateFunction.BIT_OR, key.hash(), DataType.BIGINT, Reduction.Side.ESTIMATE);
    groupState =
        groupState
            .multiplyWeight(
                selectCase(
                    isTrue(isLess(ZERO, rowCount)), createQuotient(weightSum, rowCount), ZERO))
            .addSampleKeys(List.of(new SampleKey(hash, key.minKeyCount())));
  }

  /**
   * Gives {@code formula} an estimate of its own, over rows on the nodes. Call it before {@link
   * #getPlainAggregate}.
   */
  public void addFormula(WeightedFormula formula) {
    Map<AggregateCall, BoundedValue> operands = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      if (Expressions.getVariables(formula.expression()).contains(call.output())) {
        operands.put(
            call,
            new ExpressionBounder(input, inputColumns::bindExpression)
                .boundExpression(Reduction.getAggregatedValue(call.arguments(), call.filter())));
      }
    }
    // A group that lacks no match needs no weights.
    Expression isCertain =
        createAnd(
            rowState.certain(),
            createAnd(operands.values().stream().map(BoundedValue::isCertain).toList()));
    Expression isScaled =
        input.unseenRows().isEmpty()
            ? isTrue(
                reduceTerm(
                    AggregateFunction.MAX,
                    negatePredicate(isTrue(isCertain)),
                    DataType.BOOLEAN,
                    Reduction.Side.ESTIMATE))
            : Literal.TRUE;
    Map<Variable, Expression> sums = new HashMap<>();
    Map<Variable, List<Expression>> signedSums = new LinkedHashMap<>();
    operands.forEach(
        (call, value) -> {
          currentCall = call;
          Expression term =
              keepWhere(
                  rowState.estimated(),
                  call.function() == AggregateFunction.COUNT
                      ? selectCase(isAbsent(value.estimate()), ZERO, ONE)
                      : ValueEncoding.encodeExpression(value.estimate()));
          sums.put(
              call.output(),
              selectCase(
                  isScaled,
                  WeightedSum.sumWeightedTerm(
                      this::reduceTerm,
                      createProduct(term, rowState.weight()),
                      rowState,
                      unsharedUnits),
                  reduceTerm(
                      AggregateFunction.SUM, term, DataType.DOUBLE, Reduction.Side.ESTIMATE)));
          if (formula.operandTotals().contains(call.output())) {
            signedSums.put(call.output(), sumSignedTerms(createProduct(term, rowState.weight())));
          }
        });
    sumsByFormula.put(formula, sums);
    sketchesByFormula.put(formula, new SignSketch(signedSums, unsharedUnits.missingShare()));
  }

  private List<Expression> sumSignedTerms(Expression weightedTerm) {
    Expression term = inputColumns.bindExpression(weightedTerm);
    return SignSketch.createSigns(rowState, inputColumns).stream()
        .map(sign -> reduceSupport(AggregateFunction.SUM, createProduct(term, sign)))
        .toList();
  }

  /** Returns the plain outputs for formulas and weights, which must all be scaled alike. */
  public Set<Variable> getUnlimitedOutputs() {
    return plainCalls.stream()
        .skip(limitedCallCount)
        .map(AggregateCall::output)
        .collect(Collectors.toSet());
  }

  public PlanNode.Aggregate getPlainAggregate() {
    PlanNode node = inputColumns.buildPlan(input.node());
    for (UnaryOperator<PlanNode> window : inputWindows) {
      node = window.apply(node);
    }
    return new PlanNode.Aggregate(node, plainKeys, plainCalls);
  }

  /** Returns the original call whose values {@code plainCall} aggregates, if there is one. */
  public Optional<AggregateCall> findOrigin(AggregateCall plainCall) {
    return Optional.ofNullable(origins.get(plainCall.output()));
  }

  /** Returns the bounded groups, given the result of {@link #getPlainAggregate}. */
  public BoundedPlan boundGroups(BoundedPlan plain) {
    return boundGroups(plain, UnsharedUnits.NONE);
  }

  /** The same, given also the {@code measuredUnits} of the round that computed {@code plain}. */
  public BoundedPlan boundGroups(BoundedPlan plain, UnsharedUnits measuredUnits) {
    ProjectionBuilder sides = new ProjectionBuilder(context);
    if (unsharedUnits
        instanceof UnsharedUnits(Variable corrected, Variable uncorrected, Variable missingShare)) {
      sides.assignVariable(missingShare, measuredUnits.missingShare());
      sides.assignVariable(corrected, measuredUnits.correctedRatio());
      sides.assignVariable(uncorrected, measuredUnits.uncorrectedRatio());
    }
    for (Placeholder item : placeholders) {
      BoundedValue value = plain.getValue(item.output());
      sides.assignVariable(
          item.placeholder(),
          switch (item.side()) {
            case ESTIMATE -> value.estimate();
            case LOW -> value.low();
            case HIGH -> value.high();
          });
    }
    PlanNode node = sides.buildPlan(plain.node());
    if (!poolCalls.isEmpty()) {
      node =
          new PoolWindow(
                  aggregate.keys(),
                  input,
                  inputColumns.buildPlan(input.node()),
                  hasCertainKeys,
                  context)
              .appendCalls(node, poolCalls);
    }
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Map<Expression, BoundedValue> boundValues = new LinkedHashMap<>();
    values.forEach(
        (output, value) ->
            boundValues.put(output, columns.bindValue(inheritSupport(value, plain))));
    for (Variable key : aggregate.keys()) {
      // An uncertain variable is no column of the plan, so its estimate needs another one.
      boundValues.computeIfPresent(
          key,
          (_, value) -> {
            Variable estimate = context.createVariable(key.name(), key.type());
            columns.assignVariable(estimate, key);
            return value.replaceEstimate(estimate);
          });
    }
    BoundedPlan totals =
        new BoundedPlan(node, Map.copyOf(boundValues), groupState, List.of(), List.of());
    sumsByFormula.forEach(
        (formula, sums) ->
            boundValues.put(
                formula.expression(),
                columns.bindValue(
                    formula.boundFormula(
                        totals,
                        sums,
                        Objects.requireNonNull(sketchesByFormula.get(formula)),
                        columns))));
    RowState state = columns.bindState(groupState);
    List<UnseenRows> unseenRows = new ArrayList<>();
    if (!aggregate.keys().isEmpty()) {
      input.unseenRows().forEach(rows -> unseenRows.add(unseenGroups.aggregateUnseenRows(rows)));
      if (!hasCertainKeys.equals(Literal.TRUE)) {
        unseenGroups
            .describeRegroupedRows(inputColumns.buildPlan(input.node()), hasCertainKeys)
            .ifPresent(unseenRows::add);
      }
    }
    return new BoundedPlan(columns.buildPlan(node), boundValues, state, unseenRows, List.of());
  }

  /**
   * Gives {@code value} the support of its unweighted estimate, which is its first operand among
   * the outputs of {@code plain}.
   */
  private BoundedValue inheritSupport(BoundedValue value, BoundedPlan plain) {
    Set<Variable> operands = Expressions.getVariables(value.estimate());
    return placeholders.stream()
        .filter(item -> operands.contains(item.placeholder()))
        .map(item -> plain.getValue(item.output()))
        .findFirst()
        .map(operand -> value.limitSupport(operand.support()))
        .orElse(value);
  }

  private BoundedValue boundCall(AggregateCall call, Reduction reduction) {
    Expression argument = Reduction.getAggregatedValue(call.arguments(), call.filter());
    AggregateFunction function = call.function();
    BoundedValue rowValue =
        new ExpressionBounder(input, inputColumns::bindExpression).boundExpression(argument);
    BoundedValue value =
        function == AggregateFunction.ANY_VALUE || function == AggregateFunction.COUNT
            ? rowValue
            : MonthIntervals.openForMerging(rowValue);
    boolean isPlain =
        switch (function) {
          case MIN, MAX -> true;
          case COUNT, SUM -> !call.distinct();
          default -> false;
        };
    if (isPlain) {
      BoundedValue result = reduction.boundCall(function, call.output().type(), argument, value);
      return mergesTotals() ? reduction.ignoreEmptyTotals(result, value) : result;
    }
    Expression estimate = reduceEstimates(call);
    BoundedValue bounds =
        switch (function) {
          case COUNT -> boundDistinctCount(call, estimate, value, reduction);
          case PERCENTILE_CONT, PERCENTILE_DISC ->
              RoundingErrors.widenBounds(
                  boundPercentile(call, estimate, argument, value, reduction));
          // A key determines the value, so unseen rows cannot change it.
          case ANY_VALUE -> boundDeterminedValue(estimate, argument, value);
          case SINGLE_VALUE -> reduction.boundMember(estimate, argument, value);
          // An array whose order depends on estimates is uncertain even if its elements are not.
          default ->
              reduction.boundOpaque(
                  estimate,
                  call.orderBy().stream().anyMatch(key -> input.isUncertain(key.variable()))
                      ? BoundedValue.createUnbounded(value.estimate())
                      : value);
        };
    return function == AggregateFunction.ANY_VALUE
        ? bounds
        : reduction.completeValue(function, bounds, value);
  }

  /** Returns whether each input row holds the totals of one branch, which may have had no row. */
  private boolean mergesTotals() {
    return aggregate.input() instanceof PlanNode.UnionAll union
        && union.inputs().stream().allMatch(AggregateBounder::isTotal);
  }

  private static boolean isTotal(PlanNode node) {
    return (node instanceof PlanNode.Project || node instanceof PlanNode.Gather)
        ? isTotal(node.getInputs().getFirst())
        : node instanceof PlanNode.Aggregate total && total.keys().isEmpty();
  }

  /** Returns {@code call} over the estimates of the estimated rows. */
  private Expression reduceEstimates(AggregateCall call) {
    ExpressionBounder bounder = new ExpressionBounder(input, inputColumns::bindExpression);
    AggregateCall mapped =
        Plans.mapExpressions(
            call,
            item ->
                call.arguments().size() > 2 && item.equals(call.arguments().getLast())
                    ? unscaleWeight(boundWeight(call))
                    : bounder.boundExpression(item).estimate());
    Expression filter =
        call.function() == AggregateFunction.ANY_VALUE
            ? Literal.TRUE
            : createAnd(
                rowState.estimated(), Objects.requireNonNullElse(mapped.filter(), Literal.TRUE));
    return addCall(
        new AggregateCall(
            call.output(),
            call.function(),
            mapped.arguments(),
            call.distinct(),
            filter.equals(Literal.TRUE) ? null : filter,
            SortBounder.bindEstimateKeys(input, call.orderBy(), inputColumns)),
        Reduction.Side.ESTIMATE);
  }

  private BoundedValue boundDeterminedValue(
      Expression estimate, Expression argument, BoundedValue value) {
    if (!input.isUncertain(argument)) {
      return BoundedValue.createCertain(estimate);
    }
    List<Expression> parts = new ArrayList<>(List.of(estimate));
    for (Expression part : value.getParts().subList(1, value.getParts().size())) {
      parts.add(
          part instanceof Literal
              ? part
              : addCall(
                  createPlainCall(AggregateFunction.ANY_VALUE, part.type(), part),
                  Reduction.Side.ESTIMATE));
    }
    return BoundedValue.fromParts(parts);
  }

  private BoundedValue boundDistinctCount(
      AggregateCall call, Expression estimate, BoundedValue value, Reduction reduction) {
    Expression isKnown = createAnd(rowState.certain(), value.isCertain());
    Expression low = countDistinct(keepWhere(isKnown, value.estimate()), Reduction.Side.LOW);
    Expression isPoint = createAnd(hasCertainKeys, value.isPoint());
    Expression high = countDistinct(keepWhere(isPoint, value.estimate()), Reduction.Side.HIGH);
    // Each other row, seen or not, may add one value.
    Expression other = keepWhere(negatePredicate(isPoint), value.low());
    BoundedValue otherCount =
        reduction
            .dropWeights()
            .boundCall(
                AggregateFunction.COUNT, DataType.BIGINT, ONE, BoundedValue.createCertain(other));
    double sampleCount =
        input.unseenRows().stream()
            .filter(rows -> rows.frequency().isSample())
            .mapToDouble(rows -> rows.frequency().maxCount())
            .sum();
    return BoundedValue.createBounded(
        estimate,
        low,
        createLeast(
            createSum(createSum(high, otherCount.high()), createDouble(sampleCount)),
            createDouble(unseenGroups.getMaxCount(call))));
  }

  private Expression countDistinct(Expression term, Reduction.Side side) {
    Variable output = context.createVariable("distinct", DataType.BIGINT);
    return addCall(
        new AggregateCall(output, AggregateFunction.COUNT, List.of(term), true, null, List.of()),
        side);
  }

  private BoundedValue boundPercentile(
      AggregateCall call,
      Expression estimate,
      Expression argument,
      BoundedValue value,
      Reduction reduction) {
    if (ValueEncoding.isOpaque(estimate.type())
        || ExtremeCalls.findFraction(call).isEmpty()
        || !hasCertainKeys.equals(Literal.TRUE)) {
      return reduction.boundMember(estimate, argument, value);
    }
    BoundedValue member =
        new Reduction(this::reduceTerm, rowState, List.of()).boundMember(estimate, argument, value);
    // Without the rows that may not belong, the percentile may be an unseen value.
    BoundedValue unseen =
        BoundedValue.createInRange(
            estimate,
            input.unseenRows().stream()
                .map(rows -> rows.getRange(argument))
                .reduce(Range.EMPTY, Range::spanRange));
    return BoundedValue.createBounded(
        estimate,
        boundPercentileEnd(
            call, argument, value, createLeast(member.low(), unseen.low()), Reduction.Side.LOW),
        boundPercentileEnd(
            call,
            argument,
            value,
            createGreatest(member.high(), unseen.high()),
            Reduction.Side.HIGH));
  }

  /** A row that may not belong moves the percentile at most as far as an extreme value does. */
  private Expression boundPercentileEnd(
      AggregateCall call,
      Expression argument,
      BoundedValue value,
      Expression extreme,
      Reduction.Side side) {
    boolean isLow = side == Reduction.Side.LOW;
    Expression end = isLow ? value.low() : value.high();
    Expression isKnown =
        createAnd(
            rowState.certain(),
            negatePredicate(value.mayBeNull()),
            isLess(applyFunction(ScalarFunction.ABS, end), createDouble(SENTINEL)));
    Variable term =
        inputColumns.bindVariable(
            selectCase(
                createOr(isAbsent(end), isTrue(isKnown)),
                end,
                createDouble(isLow ? -SENTINEL : SENTINEL)));
    List<Expression> arguments = new ArrayList<>(List.of(term, call.arguments().get(1)));
    BoundedValue weight = BoundedValue.createCertain(createBigint(1));
    if (call.arguments().size() > 2) {
      weight = boundWeight(call);
      arguments.add(unscaleWeight(weight));
    }
    Expression bound =
        addCall(
            createPlainCall(call.function(), DataType.DOUBLE, arguments.toArray(Expression[]::new)),
            side);
    if (!input.unseenRows().isEmpty() || !weight.low().equals(weight.high())) {
      QuantileBounder bounder =
          QuantileBounder.createForUnseenRows(call, argument, input.unseenRows(), context);
      QuantileBounder.Ranks ranks = bounder.createRanks(plainKeys, term, weight);
      inputWindows.add(ranks::appendTo);
      Expression shifted =
          reduceTerm(
              AggregateFunction.MIN,
              isLow ? bounder.getLowTerm(ranks) : bounder.getHighTerm(ranks, term),
              DataType.DOUBLE,
              side);
      bound = isLow ? createLeast(bound, shifted) : createGreatest(bound, shifted);
    }
    Expression magnitude = applyFunction(ScalarFunction.ABS, bound);
    return selectCase(
        createAnd(
            isLess(createDouble(Math.sqrt(SENTINEL)), magnitude), isLess(magnitude, PLUS_INFINITY)),
        extreme,
        bound);
  }

  /** Returns the weight of a percentile before it is rounded to a bigint. */
  private BoundedValue boundWeight(AggregateCall call) {
    Expression weight = call.arguments().get(2);
    return new ExpressionBounder(input.values(), inputColumns::bindExpression)
        .boundExpression(
            weight instanceof Call cast && cast.function() == ScalarFunction.CAST
                ? cast.arguments().getFirst()
                : weight);
  }

  /** Returns the seen count behind an estimated weight, which rounding does not distort. */
  private Expression unscaleWeight(BoundedValue weight) {
    double ratio =
        input.unseenRows().stream()
            .mapToDouble(rows -> rows.frequency().ratio())
            .filter(Double::isFinite)
            .reduce(0, Math::max);
    Expression estimate = createCoalesce(ValueEncoding.encodeExpression(weight.estimate()), ONE);
    return createCast(
        createGreatest(
            createQuotient(estimate, createDouble(1 + ratio)), createLeast(estimate, ONE)),
        DataType.BIGINT);
  }

  private Expression reduceTerm(
      AggregateFunction function, Expression term, DataType type, Reduction.Side side) {
    boolean isOuterEnd =
        switch (function) {
          case SUM -> side != Reduction.Side.ESTIMATE;
          case MIN -> side == Reduction.Side.LOW;
          case MAX -> side == Reduction.Side.HIGH;
          default -> false;
        };
    if (type.kind() == TypeKind.BOOLEAN && side == Reduction.Side.LOW) {
      // A flag that holds for a seen row holds for the group.
      return addCall(createPlainCall(function, type, term), Reduction.Side.ESTIMATE);
    }
    if (type.kind() == TypeKind.BOOLEAN && side == Reduction.Side.HIGH) {
      Expression high = addCall(createPlainCall(function, type, term), side);
      return createOr(isLess(ZERO, high), toLiteral(!hasCertainKeys.equals(Literal.TRUE)));
    }
    if (!isOuterEnd || hasCertainKeys.equals(Literal.TRUE)) {
      return addCall(createPlainCall(function, type, term), side);
    }
    // The rows with uncertain keys form a pool, all of which may belong to one group.
    Expression own =
        addCall(createPlainCall(function, type, keepWhere(hasCertainKeys, term)), side);
    Expression pooled =
        addCall(createPlainCall(function, type, keepWhere(createNot(hasCertainKeys), term)), side);
    Variable pool = context.createVariable("pool", type);
    poolCalls.add(
        new WindowCall(
            pool,
            WindowCall.Function.valueOf(function.name()),
            List.of(pooled),
            WindowFrames.WHOLE_PARTITION));
    return switch (function) {
      case MIN -> createLeast(own, pool);
      case MAX -> createGreatest(own, pool);
      default -> createCoalesce(createSum(own, pool), own, pool);
    };
  }

  private AggregateCall createPlainCall(
      AggregateFunction function, DataType type, Expression... arguments) {
    return AggregateCall.createCall(context.createVariable("term", type), function, arguments);
  }

  private Variable addCall(AggregateCall call, Reduction.Side side) {
    Variable output =
        plainCalls.stream()
            .skip(limitedCallCount)
            .filter(other -> other.equals(call.replaceOutput(other.output())))
            .map(AggregateCall::output)
            .filter(other -> other.type().equals(call.output().type()))
            .findFirst()
            .orElse(null);
    if (output == null) {
      output = context.createVariable(call.output().name(), call.output().type());
      plainCalls.add(call.replaceOutput(output));
      // Only the row flags of a reduction are boolean.
      if (currentCall != null && output.type().kind() != TypeKind.BOOLEAN) {
        origins.put(output, currentCall);
      }
    }
    Variable placeholder =
        context.createVariable(
            "side", side == Reduction.Side.ESTIMATE ? output.type() : DataType.DOUBLE);
    placeholders.add(new Placeholder(placeholder, output, side));
    return placeholder;
  }
}
