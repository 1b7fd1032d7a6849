package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.aggregate.QuantileBounder;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.Covariate;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the calls that read a value set: percentiles and DISTINCT across partitions. */
final class ValueSetEstimator {
  /**
   * With fewer seen rows beyond it, per missing share, an outer percentile is biased as an extreme
   * is.
   */
  private static final int MIN_TAIL_ROW_COUNT = 3;

  private final AggregateDecomposition decomposition;
  private final PartitionSample sample;
  private final Function<AggregateCall, AggregateCall> origins;
  private final boolean isSummedAgain;

  private final BoundingContext context;
  private final @Nullable ScoreInterval interval;

  /**
   * For a distinct count, the values seen in one and in two units; else the two bounds and the
   * upper percentile.
   */
  private final Map<Variable, List<Variable>> helperColumns = new HashMap<>();

  ValueSetEstimator(
      AggregateDecomposition decomposition,
      PartitionSample sample,
      Function<AggregateCall, AggregateCall> origins,
      boolean isSummedAgain,
      BoundingContext context) {
    this.isSummedAgain = isSummedAgain;
    this.decomposition = decomposition;
    this.sample = sample;

    this.origins = origins;
    this.context = context;
    ScoreInterval requested = ScoreInterval.createInterval(context);
    this.interval =
        sample.isRepresentative() && sample.representsCutOffPartitions() ? requested : null;
  }

  /** Returns one row per group, with the columns that {@link #estimateCall} needs. */
  GroupColumns readGroups(PlanNode mergedRows) {
    PlanNode rows = decomposition.readRows(mergedRows);
    List<AggregateCall> extraCalls = new ArrayList<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      AggregateDecomposition.ValueSet set = decomposition.findValueSet(call).orElse(null);
      List<AggregateCall> helpers = List.of();
      if (set != null && call.function() == AggregateFunction.COUNT) {
        helpers =
            List.of(
                decomposition.countValuesWithSupport(set, 1),
                decomposition.countValuesWithSupport(set, 2));
      } else if (set != null && ExtremeCalls.findFraction(call).isPresent()) {
        QuantileBounder bounder =
            new QuantileBounder(call, describeMissingRows(call, mergedRows), context);
        Variable value = context.createVariable("value", DataType.DOUBLE);
        Variable greatestValue = context.createVariable("value", DataType.DOUBLE);
        Measure rowMeasure = getRowMeasure(set);
        double fraction = ExtremeCalls.findFraction(call).orElseThrow();
        // The rows of an included outlier are not scaled, so they weigh too much among the seen
        // rows.
        Expression weightError =
            rowMeasure.outlierTotal() == null || interval == null
                ? ZERO
                : createProduct(
                    decomposition.getPartial(rowMeasure.outlierTotal()),
                    createDouble(
                        sample.getRowWeights().getMissingSizeShare()
                            * Math.max(fraction, 1 - fraction)));
        QuantileBounder.Ranks ranks =
            bounder.createRanks(
                decomposition.getAggregate().keys(),
                value,
                decomposition.getValueWeight(),
                createClusterSquares(rowMeasure),
                weightError);
        rows =
            ranks.appendTo(
                Plans.appendAssignments(
                    rows,
                    List.of(
                        new Assignment(value, ValueEncoding.encodeExpression(set.getLeastValue())),
                        new Assignment(
                            greatestValue,
                            ValueEncoding.encodeExpression(set.getGreatestValue())))));
        helpers =
            List.of(
                findMinimum(bounder.getLowTerm(ranks)),
                findMinimum(bounder.getHighTerm(ranks, greatestValue)),
                decomposition.createUpperPercentile(call));
      }
      extraCalls.addAll(helpers);
      helperColumns.put(call.output(), helpers.stream().map(AggregateCall::output).toList());
    }
    PlanNode plan = decomposition.finishRows(rows, extraCalls);
    return new GroupColumns(plan.getOutputs(), context.executePlan(plan));
  }

  CallEstimate estimateCall(AggregateCall call, GroupColumns groups, double[] supports) {
    double[] seen = groups.readValues(call.output());
    List<Variable> helpers = requireNonNull(helperColumns.get(call.output()));
    if (call.function() == AggregateFunction.COUNT) {
      return estimateDistinctCount(call, groups, supports);
    }
    if (call.function() == AggregateFunction.SUM) {
      Range hardRange = TotalBounds.getBounds(origins.apply(call), sample).getHardRange();
      return new CallEstimate(
          group -> seen[group],
          group -> hardRange.addOffsetOutward(Double.isNaN(seen[group]) ? 0 : seen[group]));
    }
    if (helpers.isEmpty() || ValueEncoding.isOpaque(call.output().type())) {
      return new CallEstimate(group -> seen[group], _ -> Range.UNBOUNDED);
    }
    double[] lows = groups.readValues(helpers.getFirst());
    double[] highs = groups.readValues(helpers.get(1));
    double[] upperSeen = groups.readValues(helpers.getLast());
    Range missingRange = getMissingRange(call);
    double[] rowCounts = groups.readSums(decomposition.findValueSet(call).orElseThrow().rowCount());
    double fraction = ExtremeCalls.findFraction(call).orElseThrow();
    double missingShare = sample.getRowWeights().getMissingShare();
    double minRowCount =
        Math.max(
            new SupportThresholds(missingShare).getMinRowCount(),
            ExtremeCalls.selectsOuterValue(call)
                ? MIN_TAIL_ROW_COUNT * missingShare / Math.min(fraction, 1 - fraction)
                : 0);
    return new CallEstimate(
        group -> seen[group],
        group -> {
          if (Double.isNaN(seen[group])) {
            return missingRange;
          }
          Range bin = new Range(seen[group], upperSeen[group]);
          return RoundingErrors.widenSeenRange(
              call.output().type(),
              Double.isNaN(lows[group])
                  ? bin
                  : bin.spanRange(new Range(lows[group], highs[group])));
        },
        group -> rowCounts[group] < minRowCount);
  }

  private AggregateCall findMinimum(Expression term) {
    return AggregateCall.createCall(
        context.createVariable("bound", DataType.DOUBLE), AggregateFunction.MIN, term);
  }

  private Measure getRowMeasure(AggregateDecomposition.ValueSet set) {
    return decomposition.findMeasure(requireNonNull(set.rowCount())).orElseThrow();
  }

  private Range getMissingRange(AggregateCall call) {
    return sample
        .getSource()
        .getRange(origins.apply(call).arguments().getFirst(), sample.getMissingSummary());
  }

  /**
   * Returns the sum of the squared row counts of the counted root keys of a group. A hash spreads
   * the keys at random, so that sum is the variance of the row count between units.
   */
  private Expression createClusterSquares(Measure rowMeasure) {
    UnitWeights weights = sample.getWeights(Covariate.BUCKETS);
    Expression squares = decomposition.getPartial(rowMeasure.squares());
    if (!weights.hasResiduals()) {
      return squares;
    }
    Expression total = ValueEncoding.encodeExpression(decomposition.getPartial(rowMeasure.total()));
    if (rowMeasure.outlierTotal() != null) {
      total =
          createDifference(
              total, createCoalesce(decomposition.getPartial(rowMeasure.outlierTotal()), ZERO));
    }
    Expression products =
        decomposition.getPartial(
            requireNonNull(rowMeasure.covariateProducts().get(Covariate.BUCKETS)));
    Expression slope = createQuotient(total, createDouble(weights.sum()));
    Expression explained =
        createProduct(
            slope,
            createDifference(
                createProduct(products, createDouble(2)),
                createProduct(slope, createDouble(weights.squares()))));
    return createGreatest(
        total,
        createProduct(
            createDifference(squares, explained), createDouble(weights.getBiasCorrection())));
  }

  private QuantileBounder.MissingRows describeMissingRows(AggregateCall call, PlanNode mergedRows) {
    TotalBounds rows =
        TotalBounds.getBounds(
            AggregateCall.createCall(call.output(), AggregateFunction.COUNT), sample);
    if (interval == null) {
      return new QuantileBounder.MissingRows(
          0, 0, 1, rows.getHardRange().high(), isSummedAgain, getMissingRange(call));
    }
    UnitWeights weights = sample.getRowWeights();
    long groupCount = decomposition.countGroups(mergedRows, context);
    Range unseenRows =
        new UnseenAllowance(rows, weights, (int) groupCount, new double[0], interval)
            .getLargestAmount();
    // A seen row stands for this many, so each further row moves a rank among them that much less.
    // The ratio of the row counts would include the further rows themselves.
    double expansion = 1 + Math.min(weights.ratio(), sample.getWeights(Covariate.BUCKETS).ratio());
    // A counted family in the tail moves the seen percentile as far as a missing one the true one.
    RowSource source = sample.getSource();
    return new QuantileBounder.MissingRows(
        weights.ratio(),
        interval.getQuantile(weights.getDegrees()),
        source.getMaxRowCount(source.getProfile().getOverallSummary(), Extent.ROOT_KEY),
        unseenRows.high() / expansion,
        isSummedAgain,
        getMissingRange(call));
  }

  /**
   * The missing units add at most as many new values, per row, as there are values that only one
   * counted unit has (Good and Toulmin), and at least Chao's estimate.
   */
  private CallEstimate estimateDistinctCount(
      AggregateCall call, GroupColumns groups, double[] supports) {
    List<Variable> helpers = requireNonNull(helperColumns.get(call.output()));
    Measure rowMeasure = getRowMeasure(decomposition.findValueSet(call).orElseThrow());
    double[] seen = groups.readSums(call.output());
    double[] singletons = groups.readSums(helpers.getFirst());
    double[] doubletons = groups.readSums(helpers.getLast());
    AggregateCall origin = origins.apply(call);
    TotalBounds bounds = TotalBounds.getBounds(origin, sample);
    SampledTotal rows = new SampledTotal(rowMeasure, Covariate.BUCKETS, bounds, groups, sample);
    UnseenAllowance allowance = interval == null ? null : rows.createAllowance(interval);
    double domainSize = sample.getSource().getDomainSize(origin.arguments().getFirst());
    double ratio = sample.getRowWeights().ratio();
    IntToDoubleFunction maxUnseen =
        group -> Math.clamp(domainSize - seen[group], 0, bounds.getHardRange().high());
    IntFunction<UnseenValues> unseen =
        group -> new UnseenValues(singletons[group], doubletons[group], sample);
    IntToDoubleFunction estimates =
        group ->
            seen[group]
                + Math.min(maxUnseen.applyAsDouble(group), unseen.apply(group).estimateCount());
    IntFunction<Range> ranges =
        group -> {
          Range hard = new Range(0, maxUnseen.applyAsDouble(group));
          if (interval == null || allowance == null || seen[group] == 0) {
            return rows.getUnseenRange(interval).intersectRange(hard).addOffset(seen[group]);
          }
          // The largest families may hold all the singletons, and every other row adds 1 to Σs².
          double rowCount = rows.getSeenTotal(group);
          double excessSquares = Math.max(0, rows.getResidualSquares(group) - rowCount);
          double clusterSize =
              Math.max(
                  1,
                  Doubles.min(
                      1 + excessSquares / Math.max(1, singletons[group]),
                      1 + rows.getPeak(group),
                      singletons[group]));
          double limit =
              Math.max(
                  interval.computeCountLimit(singletons[group], ratio, clusterSize),
                  isSummedAgain ? interval.getRareEventWeight((singletons[group] + 1) * ratio) : 0);
          double mean = Math.min(limit, singletons[group] * ratio);
          double high =
              mean
                  + interval
                      .allowForUnseen(new Range(0, limit - mean), allowance::getAmount)
                      .high();
          double scale = interval.getQuantile(supports[group] - 1) * Math.sqrt(clusterSize);
          // The singletons of outliers and of the largest seen contributor may not recur.
          double exceptional = rowCount - rows.getScaledTotal(group) + rows.getPeak(group);
          double repeatable = Math.max(0, singletons[group] - exceptional);
          double expected =
              new UnseenValues(
                      Math.max(0, repeatable - scale * Math.sqrt(repeatable)),
                      doubletons[group] + scale * Math.sqrt(doubletons[group]) + scale * scale,
                      sample)
                  .estimateCount();
          double low = Math.clamp(expected - scale * Math.sqrt(expected), 0, hard.high());
          double estimate = estimates.applyAsDouble(group) - seen[group];
          return new Range(Math.min(low, estimate), Math.max(high, estimate + 1e-3))
              .intersectRange(hard)
              .addOffset(seen[group]);
        };
    boolean hasFewValues = countsSplitKeys(origin, sample);
    return new CallEstimate(
        estimates,
        ranges,
        group ->
            !hasFewValues
                && !unseen.apply(group).hasSmallBias(seen[group], maxUnseen.applyAsDouble(group)));
  }

  /**
   * Returns whether {@code call} is the part of a count of root keys that counts the split ones.
   */
  static boolean countsSplitKeys(AggregateCall call, PartitionSample sample) {
    return call.function() == AggregateFunction.COUNT
        && call.distinct()
        && Expressions.stripLosslessCasts(call.arguments().getFirst()) instanceof Variable value
        && sample.getSource().getProperties().getPartitionKeys().stream()
            .anyMatch(
                key ->
                    key.kind() == PartitionKey.Kind.SPLIT_KEY
                        && key.columns().getFirst().contains(value));
  }
}
