package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.Covariate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Gives every seen group its estimates and their standard errors, for replicates. */
public final class GroupErrorEstimator {
  private final AggregateDecomposition decomposition;
  private final PartitionSample sample;
  private final GroupColumns groups;

  private GroupErrorEstimator(
      AggregateDecomposition decomposition, Batch mergedRows, PartitionSample sample) {
    this.decomposition = decomposition;
    this.sample = sample;
    groups = new GroupColumns(decomposition.getFragmentPlan().getOutputs(), mergedRows);
  }

  /** Returns empty unless all calls are totals, and the counted units are a random sample. */
  public static Optional<GroupErrors> describeErrors(
      AggregateDecomposition decomposition,
      Batch mergedRows,
      PartitionSample sample,
      Set<Expression> smoothExpressions,
      boolean areCompared,
      BoundingContext context) {
    PlanNode.Aggregate aggregate = decomposition.getAggregate();
    boolean isApplicable =
        !decomposition.hasValueSets()
            && mergedRows.rowCount() > 0
            && aggregate.calls().stream()
                .allMatch(
                    call ->
                        call.function() == AggregateFunction.ANY_VALUE
                            || (decomposition.findMeasure(call.output()).isPresent()
                                && call.output().type().kind().isNumber()))
            && sample.getSource().getProperties().getLocality(aggregate.keys())
                instanceof Locality.Spanning
            && sample.isRepresentative()
            && sample.representsCutOffPartitions()
            && sample.getRowWeights().hasResiduals();
    return isApplicable
        ? new GroupErrorEstimator(decomposition, mergedRows, sample)
            .describeGroups(
                smoothExpressions, areCompared, new ScoreInterval(context.getErrorRate()))
        : Optional.empty();
  }

  private Optional<GroupErrors> describeGroups(
      Set<Expression> smoothExpressions, boolean areCompared, ScoreInterval interval) {
    double[] supports = groups.readSums(decomposition.getSupport());
    UnitWeights weights = sample.getRowWeights();
    if (supports[0] == 0 || weights.ratio() == 0) {
      return Optional.empty();
    }
    List<Variable> certainOutputs = new ArrayList<>(decomposition.getAggregate().getOutputs());
    Map<Variable, SampledTotal> totals = new HashMap<>();
    List<SampledTotal> sizeTotals = new ArrayList<>();
    Map<Expression, GroupErrors.Column> columns = new LinkedHashMap<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      Measure measure = decomposition.findMeasure(call.output()).orElse(null);
      if (measure != null) {
        TotalBounds bounds = TotalBounds.getBounds(call, sample);
        // The totals of an expression must share their covariate.
        Covariate covariate =
            smoothExpressions.stream()
                    .anyMatch(item -> Expressions.getVariables(item).contains(call.output()))
                ? sample.getSource().getRowCovariate()
                : measure.covariate();
        SampledTotal total = new SampledTotal(measure, covariate, bounds, groups, sample);
        totals.put(call.output(), total);
        if (measure.covariate() instanceof Covariate.ColumnSum
            || (call.function() == AggregateFunction.COUNT && !call.distinct())) {
          sizeTotals.add(total);
        }
        Range unseenAmount =
            new UnseenAllowance(bounds, weights, 1, new double[0], interval)
                .getLargestAmount()
                .addRange(bounds.getMissingStratumRange());
        columns.put(
            call.output(),
            estimateColumn(
                call.output(),
                totals,
                new GroupErrors.UnseenAmounts(
                    unseenAmount,
                    sample.getMissingRowAmount(call).getMagnitude(),
                    TotalBounds.getBounds(call, sample).getRootKeyRange().getMagnitude()),
                interval));
        certainOutputs.remove(call.output());
      }
    }
    smoothExpressions.forEach(
        expression ->
            columns.put(
                expression,
                estimateColumn(expression, totals, GroupErrors.UnseenAmounts.NONE, interval)));
    return Optional.of(
        new GroupErrors(
            new PlanNode.Values(
                certainOutputs,
                groups
                    .rows()
                    .selectColumns(
                        certainOutputs.stream().map(groups.variables()::indexOf).toList())),
            columns,
            supports,
            weights.getMissingSizeShare(),
            sample.countUnrepresentedRows(interval),
            new ClusteringEstimator(sample).estimateClustering(sizeTotals, supports.length),
            areCompared,
            decomposition
                .findBlocks()
                .flatMap(blocks -> blocks.describeDeletions(totals, groups, sample))
                .orElse(null)));
  }

  private GroupErrors.Column estimateColumn(
      Expression expression,
      Map<Variable, SampledTotal> totals,
      GroupErrors.UnseenAmounts unseen,
      ScoreInterval interval) {
    SmoothFunction function = new SmoothFunction(expression);
    List<Variable> inputs = function.getInputs();
    FunctionEstimator estimator =
        new FunctionEstimator(
            function,
            inputs.stream().map(input -> requireNonNull(totals.get(input))).toList(),
            groups.readProducts(inputs, decomposition),
            sample);
    // Few units make the errors themselves uncertain, which Student's quantile allows for.
    double inflation =
        interval.getQuantile(sample.getRowWeights().getDegrees())
            / interval.getQuantile(Double.POSITIVE_INFINITY);
    double[] estimates = new double[groups.getGroupCount()];
    double[] standardErrors = new double[estimates.length];
    double[] biases = new double[estimates.length];
    double[] peaks = new double[estimates.length];
    double[] supports = groups.readSums(decomposition.getSupport());
    for (int group = 0; group < estimates.length; group++) {
      estimates[group] = estimator.computeEstimate(group);
      // Without one of its k units, a mean changes k / (k - 1) times as much as its linearization.
      double curvature =
          expression instanceof Variable
              ? 1
              : Math.max(
                  supports[group] / Math.max(1, supports[group] - 1),
                  estimator.computeDivisorCurvature(group));
      biases[group] = curvature * estimator.computeBias(group);
      peaks[group] =
          expression instanceof Variable total
              ? requireNonNull(totals.get(total)).getPeak(group)
              : 0;
      standardErrors[group] = curvature * inflation * estimator.computeStandardError(group);
    }
    for (Variable input : inputs) {
      IntStream.range(0, estimates.length)
          .filter(groups.getVector(input)::isNull)
          .forEach(group -> estimates[group] = Double.NaN);
    }
    return new GroupErrors.Column(
        expression instanceof Variable,
        estimates,
        standardErrors,
        biases,
        peaks,
        unseen,
        values -> evaluateColumns(function, inputs.stream().map(values).toList()),
        sample
            .getWeights(requireNonNull(totals.get(inputs.getFirst())).getCovariate())
            .getMissingSizeShare());
  }

  private static double[] evaluateColumns(SmoothFunction function, List<double[]> inputs) {
    double[] point = new double[inputs.size()];
    return IntStream.range(0, inputs.getFirst().length)
        .mapToDouble(
            group -> {
              Arrays.setAll(point, index -> inputs.get(index)[group]);
              return function.evaluateAt(point);
            })
        .toArray();
  }
}
