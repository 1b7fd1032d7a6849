package dev.cohash.execution.stage;

import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createComparison;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.round.NodePlan;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.RowSample;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Keeps a window over the rows of split keys within the deadline. Those rows must all be sorted on
 * the coordinator, so if there are too many, only a uniform sample is gathered and bounded.
 *
 * @param rowKey integer outputs that identify a row, and whose hash selects it
 * @param maxRowCount the most rows that the coordinator can receive and sort in time
 */
record SplitRowSampler(
    PlanNode rows, List<Variable> rowKey, long maxRowCount, double tableRowCount) {
  /** About a quarter of what was measured, since the transfer and other queries need time too. */
  private static final double ROWS_PER_SECOND = 300_000;

  private static final long MIN_ROW_COUNT = 1000;

  /** Bounds take several passes over a sample, so it is far smaller than an exact input may be. */
  private static final long MAX_SAMPLE_SIZE = 50_000;

  /**
   * Split keys hold a few percent of a table, so a smaller one is not worth a round to count them.
   */
  private static final int MIN_TABLE_FACTOR = 32;

  private static final long PRIME = Integer.MAX_VALUE;

  /**
   * Returns empty unless {@code site} may gather too many rows of split keys for an aggregated
   * window.
   */
  static Optional<SplitRowSampler> createSampler(
      GatherExchange site, NodePlan plan, QueryScope scope, long remainingNanos) {
    if (!scope.needsEstimates()
        || scope.manifest().splitRows().isEmpty()
        || !(site.root() instanceof PlanNode.Gather)
        || !site.isPartitioned()
        || !plan.rows().isCertain()) {
      return Optional.empty();
    }
    RowSource source = plan.createSource(site, scope);
    PlanNode rows = site.gather().input();
    List<Variable> rowKey =
        rows.getOutputs().stream().filter(output -> output.type().kind().isInteger()).toList();
    long maxRowCount = Math.max(MIN_ROW_COUNT, (long) (ROWS_PER_SECOND * remainingNanos / 1e9));
    double tableRowCount =
        source.getMaxRowCount(source.getProfile().getOverallSummary(), Extent.TOTAL);
    boolean isApplicable =
        tableRowCount > MIN_TABLE_FACTOR * (double) maxRowCount
            && source.getProperties().isUnique(rowKey)
            && !Plans.containsMatch(rows, PlanNode.Window.class::isInstance)
            && Plans.containsMatch(
                scope.query(),
                node ->
                    node instanceof PlanNode.Aggregate
                        && Plans.containsMatch(
                            node, input -> isWindowOverSplitKeys(input, site, scope)));
    return isApplicable
        ? Optional.of(new SplitRowSampler(plan.rows().node(), rowKey, maxRowCount, tableRowCount))
        : Optional.empty();
  }

  private static boolean isWindowOverSplitKeys(
      PlanNode node, GatherExchange site, QueryScope scope) {
    return node instanceof PlanNode.Window window
        && window.input().equals(site.gather())
        && scope.createPropertyDeriver().getProperties(window).getPartitionKeys().stream()
            .anyMatch(
                key ->
                    key.kind() == PartitionKey.Kind.SPLIT_KEY
                        && !Collections.disjoint(key.columns().getFirst(), window.partitionBy()));
  }

  /** Returns a plan with one count for each partial result. */
  PlanNode createCountPlan(VariableAllocator variables) {
    return new PlanNode.Aggregate(
        new PlanNode.ForEachPartition(rows, List.of()),
        List.of(),
        List.of(
            AggregateCall.createCall(
                variables.createVariable("row_count", DataType.BIGINT), AggregateFunction.COUNT)));
  }

  /** Returns the sample to gather, given the result of the count plan, unless all rows fit. */
  Optional<RowSample> chooseSample(FragmentResult counts, QueryScope scope) {
    double seenCount =
        counts.partialResults().stream()
            .flatMap(batch -> batch.toRows().stream())
            .mapToLong(row -> (Long) requireNonNull(row.getFirst()))
            .sum();
    double rowCount =
        seenCount
            * scope.catalog().partitionCount()
            * Buckets.COUNT
            / Math.max(1, counts.units().stream().mapToInt(SamplingUnit::bucketCount).sum());
    if (rowCount <= maxRowCount) {
      return Optional.empty();
    }
    double share = Math.min(MAX_SAMPLE_SIZE, maxRowCount) / rowCount;
    Expression isSelected =
        createComparison(
            ScalarFunction.LESS,
            hashRowKey(scope.manifest().loadVersion()),
            createBigint((long) (share * PRIME)));
    return Optional.of(
        new RowSample(isSelected, share, Math.min(1, rowCount / tableRowCount) * (1 - share)));
  }

  /** Returns a number in [0, PRIME), from a polynomial of the key with random coefficients. */
  private Expression hashRowKey(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Expression hash = createBigint(random.nextLong(PRIME));
    for (Variable column : rowKey) {
      Expression value =
          reduceModulo(createCoalesce(createCast(column, DataType.BIGINT), createBigint(0)));
      hash =
          reduceModulo(
              createArithmetic(
                  ScalarFunction.ADD,
                  hash,
                  createArithmetic(
                      ScalarFunction.MULTIPLY, value, createBigint(random.nextLong(1, PRIME)))));
    }
    return Call.createCall(DataType.BIGINT, ScalarFunction.ABS, hash);
  }

  private static Expression reduceModulo(Expression value) {
    return Call.createCall(DataType.BIGINT, ScalarFunction.MODULO, value, createBigint(PRIME));
  }
}
