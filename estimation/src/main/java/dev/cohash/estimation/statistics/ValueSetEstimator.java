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
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.aggregate.QuantileBounder;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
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
  private static final int BISECTION_STEP_COUNT = 20;

  private final AggregateDecomposition decomposition;
  private final PartitionSample sample;
  private final Function<AggregateCall, AggregateCall> origins;
  private final boolean isSummedAgain;

  /** The merged rows have one in this many values, but the row counts of all values. */
  private final int valueDivisor;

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
      int valueDivisor,
      BoundingContext context) {
    this.isSummedAgain = isSummedAgain;
    this.decomposition = decomposition;
    this.sample = sample;
    this.valueDivisor = valueDivisor;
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
                        sample.getRowWeights().getMissingShare()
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
        });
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
    // The rows of one root key may share a value that no other unit has, so they count as one draw.
    double rowsPerDraw =
        Math.max(
            1, sample.getSource().getMaxRowCount(sample.getIncludedSummary(), Extent.ROOT_KEY));
    IntToDoubleFunction estimates =
        group ->
            seen[group]
                + Math.min(
                    maxUnseen.applyAsDouble(group),
                    sample.getUnitCount() == 1
                        ? estimateUnseenValuesFromDraws(
                            seen[group],
                            countSampledDraws(rows.getSeenTotal(group) / rowsPerDraw),
                            ratio)
                        : estimateUnseenValues(singletons[group], doubletons[group], ratio));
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
              estimateUnseenValues(
                  Math.max(0, repeatable - scale * Math.sqrt(repeatable)),
                  doubletons[group] + scale * Math.sqrt(doubletons[group]) + scale * scale,
                  ratio);
          double low = Math.clamp(expected - scale * Math.sqrt(expected), 0, hard.high());
          double estimate = estimates.applyAsDouble(group) - seen[group];
          return new Range(Math.min(low, estimate), Math.max(high, estimate + 1e-3))
              .intersectRange(hard)
              .addOffset(seen[group]);
        };
    return new CallEstimate(estimates, ranges);
  }

  /**
   * Returns the lower confidence limit of how many of {@code drawCount} draws have a sampled value,
   * so that the sampling error of unique values is not mistaken for repetitions.
   */
  private double countSampledDraws(double drawCount) {
    double mean = drawCount / valueDivisor;
    return mean - BoundingContext.NORMAL_QUANTILE * Math.sqrt(mean * (1 - 1.0 / valueDivisor));
  }

  /**
   * The method of moments for equally frequent values, for a single unit, in which every value is a
   * singleton. Of D values with N draws in all units, D(1 - q^(N/D)) are seen if the share q is
   * missing.
   */
  private static double estimateUnseenValuesFromDraws(
      double seenCount, double drawCount, double ratio) {
    double low = 0;
    double high = seenCount * ratio;
    if (drawCount <= seenCount) {
      return high;
    }
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double unseenCount = (low + high) / 2;
      double valueCount = seenCount + unseenCount;
      double unseenShare = Math.pow(ratio / (1 + ratio), drawCount * (1 + ratio) / valueCount);
      if (valueCount * unseenShare > unseenCount) {
        low = unseenCount;
      } else {
        high = unseenCount;
      }
    }
    return low;
  }

  /** Chao and Lin's estimator for sampling without replacement. */
  private static double estimateUnseenValues(double singletons, double doubletons, double ratio) {
    return singletons == 0 || ratio == 0
        ? 0
        : singletons * singletons / (2 * doubletons + singletons / ratio);
  }
}
