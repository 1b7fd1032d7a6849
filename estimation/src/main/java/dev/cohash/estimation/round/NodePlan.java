package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.math.Stats;
import com.google.common.primitives.Ints;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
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
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.relation.UnsharedUnits;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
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
import java.util.stream.Stream;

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

  /** Compares the units of {@code result}, the round of {@code gather}, with the broadcasts'. */
  UnsharedUnits measureUnsharedUnits(PlanNode.Gather gather, FragmentResult result) {
    List<PlanNode.Join> joins = listWeightedJoins(gather);
    List<List<Integer>> broadcastCounts =
        joins.stream()
            .map(join -> getBroadcast(join).result().findBucketCounts().orElseThrow())
            .toList();
    if (broadcastCounts.isEmpty()) {
      return UnsharedUnits.NONE;
    }
    List<Integer> roundCounts =
        Ints.asList(result.getBucketCounts(broadcastCounts.getFirst().size()));
    double ratio = computeUnsharedRatio(roundCounts, broadcastCounts);
    Expression missingShare =
        createDouble(
            broadcastCounts.stream()
                .mapToDouble(NodePlan::computeMissingShare)
                .reduce(computeMissingShare(roundCounts), Math::max));
    double mutualRatio =
        broadcastCounts.stream()
            .mapToDouble(counts -> computeUnsharedRatio(counts, broadcastCounts))
            .reduce(0, Math::max);
    // In a partly read partition, a row without a match looks like one whose match is missing.
    boolean hasAmbiguousRows =
        joins.stream()
            .anyMatch(
                join ->
                    (join.type() == JoinType.LEFT || join.type() == JoinType.ANTI)
                        && !getBroadcast(join).result().hasWholeUnits());
    return hasAmbiguousRows || mutualRatio > SupportThresholds.MAX_RELATIVE_BIAS
        ? new UnsharedUnits(ZERO, createDouble(Math.max(ratio, mutualRatio)), missingShare)
        : new UnsharedUnits(createDouble(ratio), ZERO, missingShare);
  }

  private static double computeMissingShare(List<Integer> bucketCounts) {
    return 1 - Stats.meanOf(bucketCounts) / Buckets.COUNT;
  }

  /**
   * Returns the buckets of {@code counts} that one of {@code otherCounts} lacks, per bucket that
   * all have. Every round reads the buckets of a partition in the same order.
   */
  private static double computeUnsharedRatio(
      List<Integer> counts, List<List<Integer>> otherCounts) {
    int[] sharedCounts = Ints.toArray(counts);
    double countedSum = Arrays.stream(sharedCounts).sum();
    otherCounts.forEach(
        other ->
            Arrays.setAll(sharedCounts, index -> Math.min(sharedCounts[index], other.get(index))));
    return Math.max(0, countedSum / Math.max(1, Arrays.stream(sharedCounts).sum()) - 1);
  }

  /**
   * Returns whether only one broadcast is incomplete, and the rows of {@code gather} that agree on
   * {@code keys} have their matches in one of its units.
   */
  boolean hasOneUnitPerGroup(PlanNode.Gather gather, List<Variable> keys) {
    List<PlanNode.Join> joins = listWeightedJoins(gather);
    PlanFacts facts = new PlanFacts(gather.input());
    return joins.size() == 1
        && rows.state().sampleKeys().size() == 1
        && getBroadcast(joins.getFirst())
            .hasOneUnitPerGroup(
                joins.getFirst(),
                key ->
                    keys.stream()
                        .filter(groupKey -> !rows.isUncertain(groupKey))
                        .map(facts::inlineProjections)
                        .anyMatch(facts.inlineProjections(key)::equals));
  }

  private List<PlanNode.Join> listWeightedJoins(PlanNode.Gather gather) {
    return Streams.stream(
            Traverser.<PlanNode>forTree(
                    node -> node instanceof PlanNode.Broadcast ? List.of() : node.getInputs())
                .breadthFirst(gather))
        .flatMap(node -> node instanceof PlanNode.Join join ? Stream.of(join) : Stream.empty())
        .filter(join -> join.right() instanceof PlanNode.Broadcast && getBroadcast(join).isSample())
        .toList();
  }

  private BroadcastSource getBroadcast(PlanNode.Join join) {
    return requireNonNull(broadcasts.get(join.right()));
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
