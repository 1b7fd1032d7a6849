package dev.cohash.execution.stage;

import static dev.cohash.common.plan.Expressions.createBigint;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.round.NodePlan;
import dev.cohash.estimation.round.QueryScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Refuses a broadcast that the result of a site would make too large, by counting that result
 * before it is gathered. See journal/fact-joins.md.
 *
 * @param keys some keys of the site's Aggregate, or none if the site gathers rows
 */
record BroadcastLimit(NodePlan plan, List<Variable> keys, long maxRowCount, QueryScope scope) {

  /** The expected size of the hash sample of a grouping that is exactly at the limit. */
  private static final int SAMPLED_GROUP_COUNT = 40_000;

  /** A grouping that fits is refused with a probability of under one in a billion. */
  private static final int STANDARD_ERROR_COUNT = 6;

  /** The factor by which a pilot's extrapolation may be too low. */
  private static final double PILOT_MARGIN = 1.5;

  /** Returns empty unless the manifest allows {@code site} more rows than a broadcast can hold. */
  static Optional<BroadcastLimit> findLimit(GatherExchange site, NodePlan plan, QueryScope scope) {
    int columnCount = countBroadcastColumns(scope.query(), site.root());
    if (columnCount == 0
        || !site.isPartitioned()
        || site.root() instanceof PlanNode.Limit
        || !plan.rows().isCertain()) {
      return Optional.empty();
    }
    RowSource source = plan.createSource(site, scope);
    PartitionSummary summary = source.getProfile().getOverallSummary();
    // A many-to-many join has no useful bound, and on small tables is not worth a further round.
    double rowCount =
        Math.min(
            source.getMaxRowCount(summary, Extent.TOTAL),
            scope.catalog().tables().stream()
                .filter(table -> !table.isReplicated())
                .mapToDouble(table -> summary.getRowCount(table.id(), Extent.TOTAL))
                .sum());
    List<Variable> keys = List.of();
    if (site.root() instanceof PlanNode.Aggregate aggregate) {
      keys =
          aggregate.keys().stream()
              .filter(
                  key -> key.type().hasLongEncoding() && Double.isFinite(source.getDomainSize(key)))
              .toList();
      double combinationCount =
          keys.stream()
              .mapToDouble(source::getDomainSize)
              .reduce(1, (first, second) -> first * second);
      rowCount =
          Doubles.min(
              rowCount,
              combinationCount,
              scope.getMaxGroupCount(aggregate.input(), aggregate.keys()));
    }
    long maxRowCount = ShuffleCosts.MAX_BROADCAST_VALUE_COUNT / columnCount;
    return rowCount > maxRowCount
        ? Optional.of(new BroadcastLimit(plan, keys, maxRowCount, scope))
        : Optional.empty();
  }

  /**
   * Throws SQLSTATE 54000 if the site has too many rows. A pilot only decides whether all buckets
   * are counted, so skew cannot cause a refusal.
   */
  void checkRowCount(Function<Fragment, FragmentResult> runner, ExecutionContext execution) {
    Fragment fragment = keys.isEmpty() ? createCountFragment() : createSampleFragment();
    FragmentResult pilot = runner.apply(fragment.toPilot());
    double rowCount =
        getMinRowCount(Engine.mergeResults(fragment, pilot.partialResults(), execution));
    double countedShare =
        pilot.units().stream().mapToDouble(SamplingUnit::bucketCount).sum()
            / Buckets.COUNT
            / scope.catalog().partitionCount();
    if (rowCount <= maxRowCount
        && countedShare < 1
        && PILOT_MARGIN * rowCount >= countedShare * maxRowCount) {
      rowCount =
          getMinRowCount(
              Engine.mergeResults(fragment, runner.apply(fragment).partialResults(), execution));
    }
    if (rowCount > maxRowCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the relation to broadcast has more than %d rows; the limit is %d values (rows times columns)"
              .formatted(maxRowCount, ShuffleCosts.MAX_BROADCAST_VALUE_COUNT),
          Fragment.BROADCAST_LIMIT_HINT);
    }
  }

  /** Returns a lower bound of the site's row count, given the merged result of the fragment. */
  private double getMinRowCount(Batch result) {
    return keys.isEmpty()
        ? result.toRows().stream().mapToDouble(row -> (Long) requireNonNull(row.getFirst())).sum()
        : getSampleDivisor()
            * (result.rowCount() - STANDARD_ERROR_COUNT * Math.sqrt(result.rowCount()));
  }

  private long getSampleDivisor() {
    return Math.ceilDiv(maxRowCount, SAMPLED_GROUP_COUNT);
  }

  /** Returns a fragment with one count for each partial result. */
  private Fragment createCountFragment() {
    PlanNode rows = new PlanNode.ForEachPartition(plan.rows().node(), List.of());
    Variable rowCount = scope.variables().createVariable("row_count", DataType.BIGINT);
    return scope.createFragment(
        new PlanNode.Aggregate(
            new PlanNode.Limit(rows, 0, maxRowCount + 1),
            List.of(),
            List.of(AggregateCall.createCall(rowCount, AggregateFunction.COUNT))),
        null,
        plan.inputs());
  }

  /** Returns a fragment for the distinct keys with one of {@link #getSampleDivisor} hashes. */
  private Fragment createSampleFragment() {
    PlanNode rows = plan.rows().node();
    List<Expression> hashArguments = new ArrayList<>(List.of(createBigint(getSampleDivisor())));
    for (Variable key : keys) {
      rows = new PlanNode.Filter(rows, Expressions.createNot(Expressions.createIsNull(key)));
      hashArguments.add(key);
    }
    Expression isSampled =
        Expressions.createComparison(
            ScalarFunction.EQUAL,
            new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, hashArguments),
            createBigint(0));
    UnaryOperator<PlanNode> keepDistinct =
        input ->
            new PlanNode.Limit(
                new PlanNode.Aggregate(input, keys, List.of()), 0, 2L * SAMPLED_GROUP_COUNT);
    return scope.createFragment(
        keepDistinct.apply(
            new PlanNode.ForEachPartition(new PlanNode.Filter(rows, isSampled), List.of())),
        keepDistinct.apply(new PlanNode.Input(0, keys)),
        plan.inputs());
  }

  /** Returns the width of the widest broadcast in {@code node} that has all {@code rows}, or 0. */
  private static int countBroadcastColumns(PlanNode node, PlanNode rows) {
    int columnCount =
        node instanceof PlanNode.Broadcast(PlanNode input) && containsAllRows(input, rows)
            ? Math.max(1, input.getOutputs().size())
            : 0;
    return node.getInputs().stream()
        .mapToInt(input -> countBroadcastColumns(input, rows))
        .reduce(columnCount, Math::max);
  }

  private static boolean containsAllRows(PlanNode node, PlanNode rows) {
    return (node instanceof PlanNode.Project || node instanceof PlanNode.UnionAll)
        ? node.getInputs().stream().anyMatch(input -> containsAllRows(input, rows))
        : node.equals(rows);
  }
}
