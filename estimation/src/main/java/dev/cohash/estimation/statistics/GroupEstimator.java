package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.Covariate;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates and bounds every call of an Aggregate, for each group that was seen. */
public final class GroupEstimator {
  /** Exceeds the relative error of a total that was converted to a double. */
  private static final double ROUNDING_ERROR = 1e-9;

  /**
   * One SUM or COUNT.
   *
   * @param recordedRange its result according to the manifest, which is usually unbounded
   */
  private record Total(
      Measure measure,
      SampledTotal sampled,
      FunctionEstimator estimator,
      Range recordedRange,
      IntFunction<Range> intervals) {}

  private final AggregateDecomposition decomposition;
  private final PartitionSample sample;
  private final Function<AggregateCall, AggregateCall> origins;

  /** Null if only hard bounds are requested. */
  private final @Nullable ScoreInterval interval;

  /** For the ends toward the selected extreme, or null if {@link #interval} serves both ends. */
  private final @Nullable ScoreInterval outerInterval;

  /** For the upper ends of the totals that only grow, or null if {@link #interval} serves them. */
  private final @Nullable ScoreInterval unselectedInterval;

  private final ValueSetEstimator valueSets;
  private final KnownFormulas formulas;
  private final GroupColumns groups;
  private final double[] supports;

  /** The groups that are complete, since all their rows are in one partition. */
  private final BitSet localGroups = new BitSet();

  private final boolean isUnseen;
  private final EstimateColumns columns;

  private final boolean isSummedAgain;
  private final Set<AggregateFunction> selectedExtremes;

  private final Map<Variable, Total> totals = new HashMap<>();

  /**
   * @param origins returns a call over the plan of {@code sample} that has the values of a call
   * @param isSummedAgain whether a later operator adds up the bounds of several groups
   */
  public GroupEstimator(
      AggregateDecomposition decomposition,
      PlanNode mergedRows,
      PartitionSample sample,
      Function<AggregateCall, AggregateCall> origins,
      boolean isSummedAgain,
      BoundingContext context) {
    this.decomposition = decomposition;
    this.sample = sample;
    this.origins = origins;
    this.isSummedAgain = isSummedAgain;
    selectedExtremes = context.getSelectedExtremes();
    interval = ScoreInterval.createInterval(context);
    outerInterval =
        interval != null && context.isOneSided() && rarelyLacksAFamily()
            ? interval.createIndividualInterval()
            : null;
    valueSets = new ValueSetEstimator(decomposition, sample, origins, isSummedAgain, context);
    formulas = new KnownFormulas(decomposition.getAggregate(), sample.getSource());
    groups = valueSets.readGroups(mergedRows);
    unselectedInterval =
        interval != null && context.prefersLargeTotals() && rarelyLacksAFamily()
            ? interval.createUnselectedInterval(groups.getGroupCount())
            : null;
    supports = groups.readSums(decomposition.getSupport());
    isUnseen = decomposition.getAggregate().keys().isEmpty() && supports[0] == 0;
    columns = new EstimateColumns(context, groups.getGroupCount());
    findLocalGroups();
  }

  private Expression addSupport(AggregateCall call) {
    double[] unitCounts =
        decomposition
            .findMeasure(call.output())
            .map(Measure::contributingUnitCount)
            .map(groups::readSums)
            .orElse(supports);
    double[] values =
        new ContributorCounts(sample).computeSupports(unitCounts, findProvenContributors(call));
    Total total = totals.get(call.output());
    if (total != null) {
      IntToDoubleFunction outlierSupports = total.estimator().createOutlierSupports();
      Arrays.setAll(
          values,
          group ->
              Math.min(
                  total.sampled().isMostlyUnscaled(group) ? 1 : values[group],
                  outlierSupports.applyAsDouble(group)));
    }
    localGroups.stream().forEach(group -> values[group] = 1);
    return columns.addSupport(values);
  }

  /** The estimators of percentiles and of other distinct counts check their own row counts. */
  private IntToDoubleFunction findProvenContributors(AggregateCall call) {
    Total total = totals.get(call.output());
    if (total != null) {
      return group ->
          total
              .sampled()
              .getBounds()
              .computeMinContributorCount(total.sampled().getSeenTotal(group));
    }
    if (ValueSetEstimator.countsSplitKeys(call, sample)) {
      double[] counts = groups.readValues(call.output());
      return group -> counts[group];
    }
    return _ -> Double.POSITIVE_INFINITY;
  }

  /** Returns the number of groups that were seen in exactly one unit. */
  int countSingletons() {
    return (int) Arrays.stream(supports).filter(support -> support == 1).count();
  }

  /** Returns the range of the total {@code output} in a group that was not seen. */
  Optional<Range> findUnseenRange(Variable output) {
    return Optional.ofNullable(totals.get(output))
        .map(total -> total.sampled().getUnseenRange(interval));
  }

  public BoundedPlan estimateGroups(Set<Expression> smoothExpressions) {
    PlanNode.Aggregate aggregate = decomposition.getAggregate();
    aggregate.keys().forEach(key -> columns.addCertainColumn(key, groups.getVector(key)));
    for (AggregateCall call : aggregate.calls()) {
      Optional<Measure> measure = decomposition.findMeasure(call.output());
      if (localGroups.cardinality() == groups.getGroupCount()
          || call.function() == AggregateFunction.ANY_VALUE
          || call.function() == AggregateFunction.BIT_OR) {
        columns.addCertainColumn(call.output(), groups.getVector(call.output()));
      } else if (measure.isPresent()) {
        estimateTotal(call, measure.get());
      } else if (decomposition.findValueSet(call).isPresent()) {
        addCall(call, valueSets.estimateCall(call, groups, supports));
      } else {
        addCall(call, estimateExtreme(call));
      }
    }
    Map<Expression, KnownFormulas.Comoment> squaredDeviations = new LinkedHashMap<>();
    for (Expression expression : smoothExpressions) {
      if (totals.keySet().containsAll(Expressions.getVariables(expression))) {
        estimateSmoothExpression(expression);
        squaredDeviations.putAll(formulas.findSquaredDeviations(expression));
      }
    }
    squaredDeviations.keySet().removeAll(smoothExpressions);
    squaredDeviations.forEach(this::boundSquaredDeviations);
    return columns.createPlan(List.of());
  }

  private void findLocalGroups() {
    Locality locality =
        sample.getSource().getProperties().getLocality(decomposition.getAggregate().keys());
    if (locality instanceof Locality.Spanning || isUnseen) {
      return;
    }
    localGroups.set(0, groups.getGroupCount());
    if (locality instanceof Locality.ConfinedUnlessNull confined) {
      for (Variable key : confined.nullableVariables()) {
        IntStream.range(0, groups.getGroupCount())
            .filter(groups.getVector(key)::isNull)
            .forEach(localGroups::clear);
      }
    }
  }

  private void estimateTotal(AggregateCall call, Measure measure) {
    AggregateCall origin = origins.apply(call);
    TotalBounds bounds = TotalBounds.getBounds(origin, sample);
    SampledTotal total = new SampledTotal(measure, measure.covariate(), bounds, groups, sample);
    Range recorded =
        decomposition.getAggregate().keys().isEmpty()
            ? sample.getSource().findRecordedTotal(origin)
            : Range.UNBOUNDED;
    IntFunction<Range> hardRanges =
        group ->
            clampRange(recorded, bounds.getHardRange().addOffsetOutward(total.getSeenTotal(group)));
    IntToDoubleFunction estimates =
        group -> {
          if (decomposition.isUnlimited(call.output())) {
            return total.getStratifiedEstimate(group);
          }
          double estimate = findMidpoint(recorded).orElse(total.getStratifiedEstimate(group));
          return Double.isFinite(estimate)
              ? clampValue(estimate, hardRanges.apply(group))
              : total.getSeenTotal(group);
        };
    FunctionEstimator estimator =
        new FunctionEstimator(
            new SmoothFunction(call.output()), List.of(total), new double[1][0][], sample);
    IntFunction<Range> sampled = createTotalIntervals(origin, estimator);
    IntFunction<Range> intervals =
        group -> {
          if (findMidpoint(recorded).isPresent()) {
            return hardRanges.apply(group);
          }
          return supports[group] == 0
              ? total.getUnseenRange(interval)
              : clampRange(
                  roundLowEnd(sampled.apply(group), call.output().type()),
                  allowForRounding(
                      hardRanges.apply(group), call.output().type(), total.getSeenTotal(group)));
        };
    totals.put(call.output(), new Total(measure, total, estimator, recorded, intervals));
    Vector seen = groups.getVector(call.output());
    boolean mayGainValue =
        origin.function() == AggregateFunction.COUNT || !getMissingRange(origin).isEmpty();
    addCall(
        call,
        new CallEstimate(
            estimates,
            group -> seen.isNull(group) && !mayGainValue ? Range.EMPTY : intervals.apply(group),
            group -> total.getSeenTotal(group) == 0));
  }

  /** Otherwise the group with the true extreme may owe it to a missing family. */
  private boolean rarelyLacksAFamily() {
    return sample.getRowWeights().getMissingShare() <= BoundingContext.ERROR_RATE / 2;
  }

  /**
   * A selection of large totals lists the groups whose estimates are too high. It makes no upper
   * end miss more often, and a row is wrongly present only if that of a true row misses.
   */
  private IntFunction<Range> createTotalIntervals(AggregateCall call, FunctionEstimator estimator) {
    IntFunction<Range> selected = createIntervals(estimator);
    if (unselectedInterval == null || !sample.getSource().isGrowingTotal(call)) {
      return selected;
    }
    IntFunction<Range> unselected =
        estimator.createIntervals(unselectedInterval, supports, isSummedAgain);
    return group -> new Range(selected.apply(group).low(), unselected.apply(group).high());
  }

  private IntFunction<Range> createIntervals(FunctionEstimator estimator) {
    if (interval == null) {
      return _ -> Range.UNBOUNDED;
    }
    IntFunction<Range> inner = estimator.createIntervals(interval, supports, isSummedAgain);
    if (outerInterval == null) {
      return inner;
    }
    IntFunction<Range> outer = estimator.createIntervals(outerInterval, supports, isSummedAgain);
    return selectedExtremes.contains(AggregateFunction.MAX)
        ? group -> new Range(inner.apply(group).low(), outer.apply(group).high())
        : group -> new Range(outer.apply(group).low(), inner.apply(group).high());
  }

  /**
   * A formula is confined by the bounds of its totals, whose misses add to its own. A count that
   * lacks a few rejected rows misses by less than 1, so it is rounded down as an answer shows it.
   */
  private Range roundLowEnd(Range range, DataType type) {
    return type.kind().isInteger() && !isSummedAgain
        ? new Range(Math.floor(range.low()), range.high())
        : range;
  }

  /** A floating-point sum depends on the order of its terms, so its seen part is no exact limit. */
  private static Range allowForRounding(Range hardRange, DataType type, double seenTotal) {
    double error = ROUNDING_ERROR * Math.abs(seenTotal);
    return type.kind().isFloatingPoint()
            && hardRange.low() < hardRange.high()
            && Double.isFinite(error)
        ? hardRange.addRange(new Range(-error, error))
        : hardRange;
  }

  private static OptionalDouble findMidpoint(Range range) {
    double midpoint = (range.low() + range.high()) / 2;
    return Double.isFinite(midpoint) ? OptionalDouble.of(midpoint) : OptionalDouble.empty();
  }

  private static double clampValue(double value, Range limits) {
    return Math.max(limits.low(), Math.min(value, limits.high()));
  }

  /** Unlike an intersection, the result is not empty. */
  private static Range clampRange(Range range, Range limits) {
    return new Range(clampValue(range.low(), limits), clampValue(range.high(), limits));
  }

  /**
   * The seen extreme is one bound, and the manifest gives the other. The true extreme is in a
   * missing partition only as often as any one row is, so if that is rare the interval is narrow.
   */
  private CallEstimate estimateExtreme(AggregateCall call) {
    AggregateCall origin = origins.apply(call);
    double[] seen = groups.readValues(call.output());
    Vector seenVector = groups.getVector(call.output());
    DataType type = call.output().type();
    boolean isFlag = type.kind() == TypeKind.BOOLEAN;
    Range missing = isFlag ? new Range(0, 1) : getMissingRange(origin);
    double sign = call.function() == AggregateFunction.MAX ? 1 : -1;
    double limit = missing.scaleRange(sign).high();
    double missingShare = sample.getRowWeights().getMissingShare();
    boolean isUnlikelyMissing =
        !isFlag
            && interval != null
            && interval.isRare(missingShare)
            && sample.isRepresentative()
            && sample.getCutOffCount() == 0
            && limit
                <= sample
                    .getSource()
                    .getRange(origin.arguments().getFirst(), sample.getIncludedSummary())
                    .scaleRange(sign)
                    .high();
    // A group's gap grows when it loses its extreme, so the largest gap limits the expected loss.
    DoubleSummaryStatistics gaps =
        Arrays.stream(seen)
            .filter(value -> !Double.isNaN(value))
            .map(value -> Math.max(0, limit - sign * value))
            .summaryStatistics();
    double summedWeight =
        interval == null || !Double.isFinite(gaps.getMax())
            ? 1
            : interval.getRareEventWeight(missingShare * gaps.getMax() / gaps.getAverage());
    return new CallEstimate(
        group -> seen[group],
        group -> {
          if (Double.isNaN(seen[group]) && !seenVector.isNull(group)) {
            // NaN is above every number.
            return new Range(
                sign > 0 || missing.isEmpty() ? Double.MAX_VALUE : missing.low(),
                Double.POSITIVE_INFINITY);
          }
          if (Double.isNaN(seen[group]) || (ValueEncoding.isOpaque(type) && !missing.isEmpty())) {
            return missing.isEmpty() || !ValueEncoding.isOpaque(type) ? missing : Range.UNBOUNDED;
          }
          double extreme = sign * seen[group];
          double gap = missing.isEmpty() ? 0 : Math.max(0, limit - extreme);
          if (isUnlikelyMissing && gap > 0) {
            gap =
                Math.max(
                    isSummedAgain
                        ? summedWeight * gap
                        : missingShare * Math.min(gap, Math.abs(extreme)),
                    Math.min(gap, ValueEncoding.getMinimumMargin(extreme)));
          }
          return new Range(extreme, extreme + gap).scaleRange(sign);
        });
  }

  private Range getMissingRange(AggregateCall origin) {
    return sample.getSource().getRange(origin.arguments().getFirst(), sample.getMissingSummary());
  }

  private void addCall(AggregateCall call, CallEstimate estimate) {
    DataType type = call.output().type();
    Vector seenVector = groups.getVector(call.output());
    double[] seen = groups.readValues(call.output());
    VectorBuilder estimates = new VectorBuilder(type);
    for (int group = 0; group < seen.length; group++) {
      // Bounds would take an overflowed numeric for infinity, and prove false comparisons.
      if (type.kind() == TypeKind.NUMERIC && Double.isInfinite(seen[group])) {
        throw TypeLimits.createRangeError(
            DataType.DOUBLE, requireNonNull(seenVector.getValue(type, group)));
      }
      double value =
          localGroups.get(group) || seenVector.isNull(group)
              ? seen[group]
              : estimate.estimates().applyAsDouble(group);
      Object decoded =
          value == seen[group]
              ? null
              : ValueEncoding.decodeValue(type, value, RoundingMode.HALF_EVEN);
      if (decoded == null) {
        estimates.appendRow(seenVector, group);
      } else {
        estimates.appendValue(decoded);
      }
    }
    boolean mayBeNaN =
        type.kind().isFloatingPoint()
            && origins.apply(call).arguments().stream().anyMatch(sample.getSource()::mayReadNaN);
    IntFunction<Range> ranges =
        group -> {
          if (!localGroups.get(group)) {
            Range range = estimate.ranges().apply(group);
            // Bounds cannot express NaN, which stays above every number when it is negated.
            return mayBeNaN && range.high() == Double.POSITIVE_INFINITY ? Range.UNBOUNDED : range;
          }
          return seenVector.isNull(group) ? Range.EMPTY : new Range(seen[group], seen[group]);
        };
    Expression support = addSupport(call);
    columns.addBoundedColumn(
        call.output(),
        type,
        estimates.build(),
        ranges,
        isUnseen,
        estimate.isUnvalidated(),
        support);
  }

  private void estimateSmoothExpression(Expression expression) {
    SmoothFunction function = new SmoothFunction(expression);
    List<Variable> inputs = function.getInputs();
    double[][][] products = groups.readProducts(inputs, decomposition);
    BitSet hasNoEstimate = (BitSet) localGroups.clone();
    for (int index = 0; index < inputs.size(); index++) {
      IntStream.range(0, groups.getGroupCount())
          .filter(groups.getVector(inputs.get(index))::isNull)
          .forEach(hasNoEstimate::set);
    }
    List<Total> operands = inputs.stream().map(input -> requireNonNull(totals.get(input))).toList();
    FunctionEstimator estimator =
        new FunctionEstimator(
            function, operands.stream().map(this::scaleByRowCount).toList(), products, sample);
    double[] recordedTotals =
        operands.stream()
            .flatMapToDouble(total -> findMidpoint(total.recordedRange()).stream())
            .toArray();
    // The bounds of recorded totals are then the only ones.
    boolean isRecorded = recordedTotals.length == inputs.size();
    Range valueRange = formulas.findRange(expression);
    double[] estimates = new double[groups.getGroupCount()];
    boolean[] areNull = new boolean[estimates.length];
    double[] operandSupports = new double[estimates.length];
    IntToDoubleFunction outlierSupports = estimator.createOutlierSupports();
    for (int group = 0; group < estimates.length; group++) {
      double estimate =
          isRecorded
              ? function.evaluateAt(recordedTotals)
              : estimator.computeStratifiedEstimate(group);
      estimates[group] = clampValue(estimate, valueRange);
      areNull[group] = hasNoEstimate.get(group) || !Double.isFinite(estimate);
      if (!hasNoEstimate.get(group) && !estimator.hasSignificantVariances()) {
        operandSupports[group] = 0;
      } else if (areNull[group] || isRecorded) {
        operandSupports[group] = 1;
      } else {
        operandSupports[group] =
            Math.min(estimator.computeOperandSupport(group), outlierSupports.applyAsDouble(group));
      }
    }
    List<double[]> spreadRowCounts =
        formulas.findSquaredDeviations(expression).values().stream()
            .map(comoment -> groups.readSums(comoment.count().output()))
            .toList();
    double minRowCount =
        new SupportThresholds(sample.getRowWeights().getMissingShare()).getMinRowCount();
    // The bias of a squared correlation is a share of 1, and not of its value.
    Expression support =
        formulas.isSquaredCorrelation(expression) && !spreadRowCounts.isEmpty()
            ? columns.addSupport(
                IntStream.range(0, estimates.length)
                    .mapToDouble(
                        group ->
                            areNull[group]
                                ? 1
                                : Math.min(
                                    1,
                                    spreadRowCounts.getFirst()[group]
                                        * estimates[group]
                                        / minRowCount))
                    .toArray())
            : findSupport(expression);
    IntFunction<Range> sampled = createIntervals(estimator);
    IntFunction<Range> ranges =
        group ->
            areNull[group] || isRecorded
                ? valueRange
                : clampRange(sampled.apply(group), valueRange);
    columns.addBoundedColumn(
        expression,
        DataType.DOUBLE,
        new DoubleVector(estimates, areNull),
        ranges,
        isUnseen,
        group ->
            operands.stream().anyMatch(total -> total.sampled().getSeenTotal(group) == 0)
                || spreadRowCounts.stream().anyMatch(counts -> counts[group] < minRowCount),
        BoundedValue.findLeastSupport(Stream.of(support, columns.addSupport(operandSupports))));
  }

  /**
   * A mean of however few rows is unbiased, unless many are hidden because their sum is 0. Any
   * other formula needs the support of all its totals.
   */
  private Expression findSupport(Expression formula) {
    AggregateCall sum = formulas.findAveragedSum(formula);
    return sum == null || isOftenZero(sum)
        ? columns.findLeastSupport(Expressions.getVariables(formula))
        : ONE;
  }

  private boolean isOftenZero(AggregateCall sum) {
    double[] seen = groups.readValues(sum.output());
    return IntStream.range(0, seen.length)
            .filter(group -> seen[group] == 0 && !localGroups.get(group))
            .count()
        > GroupSupportEstimator.MAX_UNSEEN_SHARE * seen.length;
  }

  private SampledTotal scaleByRowCount(Total total) {
    Covariate rows = sample.getSource().getRowCovariate();
    return total.measure().covariate().equals(rows)
        ? total.sampled()
        : new SampledTotal(total.measure(), rows, total.sampled().getBounds(), groups, sample);
  }

  /**
   * Bounds n times a sum of squared deviations from below. Further rows can only add to that sum,
   * so a divisor of this form stays away from zero.
   */
  private void boundSquaredDeviations(Expression expression, KnownFormulas.Comoment comoment) {
    Total count = requireNonNull(totals.get(comoment.count().output()));
    double[] counts = groups.readSums(comoment.count().output());
    double[] squares = groups.readSums(comoment.products().output());
    double[] sums = groups.readSums(comoment.first().output());
    IntFunction<Range> ranges =
        group -> {
          double seenCount = counts[group];
          double deviations =
              squares[group] * (1 - ROUNDING_ERROR)
                  - sums[group] * sums[group] / Math.max(1, seenCount);
          double minCount =
              localGroups.get(group) ? seenCount : count.intervals().apply(group).low();
          return new Range(Math.max(0, deviations * minCount), Double.POSITIVE_INFINITY);
        };
    boolean[] areNull = new boolean[sums.length];
    Arrays.fill(areNull, true);
    columns.addBoundedColumn(
        expression,
        DataType.DOUBLE,
        new DoubleVector(sums, areNull),
        ranges,
        isUnseen,
        _ -> false,
        findSupport(expression));
  }
}
