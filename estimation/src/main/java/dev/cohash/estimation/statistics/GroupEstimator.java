package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Locality;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.estimation.bounds.BoundedPlan;
import dev.cohash.estimation.bounds.BoundingContext;
import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.bounds.ValueEncoding;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates and bounds every call of an Aggregate, for each group that was seen. */
public final class GroupEstimator {
  /** Exceeds the relative error of a total that was converted to a double. */
  private static final double ROUNDING_ERROR = 1e-9;

  private final AggregateDecomposition decomposition;
  private final PartitionSample sample;
  private final Function<AggregateCall, AggregateCall> origins;

  /** Null if only hard bounds are requested. */
  private final @Nullable ScoreInterval interval;

  private final ValueSetEstimator valueSets;
  private final KnownFormulas formulas;
  private final GroupColumns groups;
  private final double[] supports;

  /** The groups that are complete, since all their rows are in one partition. */
  private final BitSet localGroups = new BitSet();

  private final boolean isUnseen;
  private final EstimateColumns columns;
  private final Map<Variable, TotalEstimator> totals = new HashMap<>();

  /**
   * @param origins returns a call over the plan of {@code sample} that has the values of a call
   * @param isSummedAgain whether a later operator adds up the bounds of several groups
   */
  public GroupEstimator(
      AggregateDecomposition decomposition,
      Batch mergedRows,
      PartitionSample sample,
      Function<AggregateCall, AggregateCall> origins,
      boolean isSummedAgain,
      BoundingContext context) {
    this.decomposition = decomposition;
    this.sample = sample;
    this.origins = origins;

    ScoreInterval requested = ScoreInterval.createInterval(context);
    interval = requested != null && isSummedAgain ? requested.allowForRareHits() : requested;
    valueSets = new ValueSetEstimator(decomposition, sample, origins, context);
    formulas = new KnownFormulas(decomposition.getAggregate(), sample.getSource());
    groups = valueSets.readGroups(mergedRows);
    supports = groups.readSums(decomposition.getSupport());
    isUnseen = decomposition.getAggregate().keys().isEmpty() && supports[0] == 0;
    columns = new EstimateColumns(context, groups.getGroupCount());
    findLocalGroups();
  }

  /** Returns the number of groups that were seen in exactly one partition. */
  int countSingletons() {
    return (int) Arrays.stream(supports).filter(support -> support == 1).count();
  }

  Optional<TotalEstimator> findTotal(Variable output) {
    return Optional.ofNullable(totals.get(output));
  }

  public BoundedPlan estimateGroups(Set<Expression> smoothExpressions) {
    PlanNode.Aggregate aggregate = decomposition.getAggregate();
    aggregate.keys().forEach(key -> columns.addCertainColumn(key, groups.getVector(key)));
    for (AggregateCall call : aggregate.calls()) {
      Optional<Measure> measure = decomposition.findMeasure(call.output());
      if (localGroups.cardinality() == groups.getGroupCount()
          || call.function() == AggregateFunction.ANY_VALUE) {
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
    TotalEstimator total =
        new TotalEstimator(
            measure, MeasureProfile.computeProfile(origin, sample), groups, supports, sample);
    totals.put(call.output(), total);
    Vector seen = groups.getVector(call.output());
    boolean mayGainValue =
        origin.function() == AggregateFunction.COUNT || !getMissingRange(origin).isEmpty();
    addCall(
        call,
        new CallEstimate(
            total::getEstimate,
            group ->
                seen.isNull(group) && !mayGainValue
                    ? Range.EMPTY
                    : total.computeInterval(group, interval)));
  }

  /**
   * The seen extreme is one bound, and the manifest gives the other. The true extreme is in a
   * missing partition only as often as any one row is, so if that is rare the interval is narrow.
   */
  private CallEstimate estimateExtreme(AggregateCall call) {
    AggregateCall origin = origins.apply(call);
    double[] seen = groups.readValues(call.output());
    DataType type = call.output().type();
    boolean isFlag = type.kind() == TypeKind.BOOLEAN;
    Range missing = isFlag ? new Range(0, 1) : getMissingRange(origin);
    double sign = call.function() == AggregateFunction.MAX ? 1 : -1;
    double limit = missing.scaleRange(sign).high();
    double missingShare = sample.getRowRatio() / (1 + sample.getRowRatio());
    boolean isUnlikelyMissing =
        !isFlag
            && interval != null
            && interval.isRare(missingShare)
            && sample.isRepresentative()
            && !sample.hasCutOffPartitions()
            && limit
                <= sample
                    .getSource()
                    .getRange(origin.arguments().getFirst(), sample.getIncludedSummary())
                    .scaleRange(sign)
                    .high();
    return new CallEstimate(
        group -> seen[group],
        group -> {
          if (Double.isNaN(seen[group]) || (ValueEncoding.isOpaque(type) && !missing.isEmpty())) {
            return missing.isEmpty() || !ValueEncoding.isOpaque(type) ? missing : Range.UNBOUNDED;
          }
          double extreme = sign * seen[group];
          double gap = missing.isEmpty() ? 0 : Math.max(0, limit - extreme);
          if (isUnlikelyMissing && gap > 0) {
            gap =
                Math.max(
                    missingShare * Math.min(gap, Math.abs(extreme)),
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
    IntFunction<Range> ranges =
        group -> {
          if (!localGroups.get(group)) {
            return estimate.ranges().apply(group);
          }
          return seenVector.isNull(group) ? Range.EMPTY : new Range(seen[group], seen[group]);
        };
    columns.addBoundedColumn(call.output(), type, estimates.build(), ranges, isUnseen);
  }

  private void estimateSmoothExpression(Expression expression) {
    SmoothFunction function = new SmoothFunction(expression);
    List<Variable> inputs = function.getInputs();
    double[][][] products = new double[inputs.size()][inputs.size()][];
    BitSet hasNoEstimate = (BitSet) localGroups.clone();
    for (int index = 0; index < inputs.size(); index++) {
      for (int other = 0; other < index; other++) {
        products[index][other] =
            groups.readSums(decomposition.getProducts(inputs.get(index), inputs.get(other)));
      }
      IntStream.range(0, groups.getGroupCount())
          .filter(groups.getVector(inputs.get(index))::isNull)
          .forEach(hasNoEstimate::set);
    }
    SmoothEstimator estimator =
        new SmoothEstimator(
            function,
            inputs.stream().map(input -> requireNonNull(totals.get(input))).toList(),
            products,
            sample);
    double[] estimates = new double[groups.getGroupCount()];
    boolean[] areNull = new boolean[estimates.length];
    for (int group = 0; group < estimates.length; group++) {
      estimates[group] = estimator.computeEstimate(group);
      areNull[group] = hasNoEstimate.get(group) || !Double.isFinite(estimates[group]);
    }
    Range valueRange = formulas.findRange(expression);
    IntFunction<Range> ranges =
        group ->
            areNull[group] || interval == null
                ? valueRange
                : estimator.computeInterval(group, interval).intersectRange(valueRange);
    columns.addBoundedColumn(
        expression, DataType.DOUBLE, new DoubleVector(estimates, areNull), ranges, isUnseen);
  }

  /**
   * Bounds n times a sum of squared deviations from below. Further rows can only add to that sum,
   * so a divisor of this form stays away from zero.
   */
  private void boundSquaredDeviations(Expression expression, KnownFormulas.Comoment comoment) {
    TotalEstimator count = requireNonNull(totals.get(comoment.count().output()));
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
              localGroups.get(group) ? seenCount : count.computeInterval(group, interval).low();
          return new Range(Math.max(0, deviations * minCount), Double.POSITIVE_INFINITY);
        };
    boolean[] areNull = new boolean[sums.length];
    Arrays.fill(areNull, true);
    columns.addBoundedColumn(
        expression, DataType.DOUBLE, new DoubleVector(sums, areNull), ranges, isUnseen);
  }
}
