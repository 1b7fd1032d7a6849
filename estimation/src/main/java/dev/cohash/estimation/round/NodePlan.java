package dev.cohash.estimation.round;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The input of a Gather, with its Broadcast nodes replaced by the results of earlier rounds.
 *
 * @param rows reads {@code inputs}, and carries their uncertainty
 * @param ranges the ranges of the broadcast variables
 */
public record NodePlan(
    BoundedPlan rows,
    List<Batch> inputs,
    Map<Expression, Range> ranges,
    Map<PlanNode, BroadcastSource> broadcasts) {

  /** {@code results} holds the materialized relation of each Broadcast. */
  public static NodePlan createPlan(
      GatherExchange site,
      Map<PlanNode, BroadcastResult> results,
      Map<Expression, Range> ranges,
      QueryScope scope) {
    List<Batch> inputs = new ArrayList<>();
    Map<PlanNode, BroadcastSource> sources = new HashMap<>();
    for (PlanNode.Broadcast broadcast : site.getBroadcasts()) {
      BroadcastResult result = requireNonNull(results.get(broadcast));
      sources.put(broadcast, new BroadcastSource(result, inputs.size(), ranges, scope));
      inputs.add(((PlanNode.Values) result.getRows().node()).rows());
    }
    PlanBounder bounder =
        new PlanBounder(
            scope.createContext(null, BoundingContext.ERROR_RATE),
            node -> node instanceof PlanNode.Broadcast ? sources.get(node) : null);
    PlanNode hashed =
        scope
            .createFamilyHashes()
            .addLeftHashes(
                site.gather().input(),
                node ->
                    node instanceof PlanNode.Broadcast
                        && requireNonNull(sources.get(node)).isSample());
    return new NodePlan(bounder.boundPlan(hashed), inputs, ranges, sources);
  }

  /**
   * Returns the type of {@link #rows}, the input of {@code gather}, if its scans have {@code
   * scannedRows}.
   */
  RelationType deriveType(
      PlanNode.Gather gather, RowType scannedRows, QueryScope scope, BoundingContext context) {
    return new SourceTypes(broadcasts, scannedRows, scope, context).deriveType(gather.input());
  }

  /**
   * Returns the buckets of {@code result} that a broadcast lacks, per bucket that all have. Every
   * round reads the buckets of a partition in the same order.
   */
  double computeUnsharedRatio(FragmentResult result) {
    List<List<Integer>> broadcastCounts =
        broadcasts.values().stream()
            .filter(BroadcastSource::isSample)
            .flatMap(source -> source.result().findBucketCounts().stream())
            .toList();
    if (broadcastCounts.isEmpty()) {
      return 0;
    }
    int[] counts = result.getBucketCounts(broadcastCounts.getFirst().size());
    double countedSum = Arrays.stream(counts).sum();
    broadcastCounts.forEach(
        other -> Arrays.setAll(counts, index -> Math.min(counts[index], other.get(index))));
    return countedSum / Math.max(1, Arrays.stream(counts).sum()) - 1;
  }

  public RowSource createSource(GatherExchange site, QueryScope scope) {
    return new RowSource(site.gather().input(), scope.catalog(), scope.manifest(), ranges);
  }

  /**
   * Returns {@code source} with tighter bounds. They may cost a pass over each broadcast, and one
   * of {@code replicatedQueries} for each join to replicated rows that are not unique in its keys.
   */
  RowSource measureMatches(
      RowSource source, QueryScope scope, Function<PlanNode, Optional<Batch>> replicatedQueries) {
    Map<PlanNode.Join, Double> replicatedMatches = new ConcurrentHashMap<>();
    return source.limitMatches(
        join ->
            join.right() instanceof PlanNode.Broadcast
                ? requireNonNull(broadcasts.get(join.right())).getMaxMatches(join)
                : replicatedMatches.computeIfAbsent(
                    join, _ -> countReplicatedMatches(join, scope, replicatedQueries)));
  }

  /** Returns the most right rows, at least 1, that agree on the keys of {@code join}. */
  private static double countReplicatedMatches(
      PlanNode.Join join, QueryScope scope, Function<PlanNode, Optional<Batch>> replicatedQueries) {
    if (Plans.containsMatch(join.right(), PlanNode.Broadcast.class::isInstance)) {
      return Double.POSITIVE_INFINITY;
    }
    Variable count = scope.variables().createVariable("row_count", DataType.BIGINT);
    PlanNode groups =
        new PlanNode.Aggregate(
            join.right(),
            join.keys().stream().map(JoinKey::right).distinct().toList(),
            List.of(AggregateCall.createCall(count, AggregateFunction.COUNT)));
    Variable maxCount = scope.variables().createVariable("max_row_count", DataType.BIGINT);
    return replicatedQueries
        .apply(
            new PlanNode.Aggregate(
                groups,
                List.of(),
                List.of(AggregateCall.createCall(maxCount, AggregateFunction.MAX, count))))
        .map(rows -> rows.getValue(0, 0) instanceof Long value ? Math.max(1.0, (double) value) : 1)
        .orElse(Double.POSITIVE_INFINITY);
  }
}
