package dev.cohash.common.analysis;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import java.util.List;

/**
 * Finds the parts of a fragment that can run one bucket at a time: those whose result on a set of
 * buckets is the concatenation of their results on each. A join inside the partitions always is,
 * because its rows are co-hashed. A grouping or window is if none of its groups spans buckets.
 */
public final class BucketLoops {
  private final PropertyDeriver deriver;

  private BucketLoops(PropertyDeriver deriver) {
    this.deriver = deriver;
  }

  /** Returns {@code plan} with a ForEachBucket above each largest part that can run by bucket. */
  public static PlanNode insertLoops(PlanNode plan, PropertyDeriver deriver) {
    return new BucketLoops(deriver).wrapSubplans(plan);
  }

  private PlanNode wrapSubplans(PlanNode node) {
    if (node instanceof PlanNode.Join join && !isDivisible(join) && isLookup(join)) {
      return join.replaceInputs(List.of(wrapSubplans(join.left()), join.right()));
    }
    // The engine runs an aggregation together with the Expand below it.
    return node instanceof PlanNode.Expand || !isDivisible(node)
        ? Plans.mapInputs(node, this::wrapSubplans)
        : new PlanNode.ForEachBucket(node);
  }

  private boolean isDivisible(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _ -> isPartitioned(node);
      case PlanNode.Filter filter when keepsFirstRowsOfSplitKeys(filter) ->
          isDivisible(filter.input().getInputs().getFirst());
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Expand _, PlanNode.UnionAll _ ->
          node.getInputs().stream().allMatch(this::isDivisible);
      case PlanNode.Limit limit ->
          limit.count() == null && limit.offset() == 0 && isDivisible(limit.input());
      case PlanNode.Aggregate aggregate -> hasLocalGroups(aggregate.input(), aggregate.keys());
      case PlanNode.Window window -> hasLocalGroups(window.input(), window.partitionBy());
      case PlanNode.Join join -> isDivisibleJoin(join);
      default -> false;
    };
  }

  /**
   * Such a filter only thins out the rows that the coordinator will rank. Each bucket may keep its
   * own first rows, since there are few split keys.
   */
  private boolean keepsFirstRowsOfSplitKeys(PlanNode.Filter filter) {
    return filter.input() instanceof PlanNode.Window window
        && window.partitionBy().size() == 1
        && filter.predicate() instanceof Call call
        && call.function() == ScalarFunction.LESS_OR_EQUAL
        && call.arguments().getFirst().equals(window.calls().getFirst().output())
        && deriver.getProperties(window).getPartitionKeys().stream()
            .anyMatch(
                key ->
                    key.kind() == PartitionKey.Kind.SPLIT_KEY
                        && key.columns().getFirst().containsAll(window.partitionBy()));
  }

  private boolean hasLocalGroups(PlanNode input, List<Variable> keys) {
    return deriver.getProperties(input).getLocality(keys) instanceof Locality.Confined
        && isDivisible(input);
  }

  /** The right rows of a lookup are found by key in the whole partition, in whichever bucket. */
  private boolean isLookup(PlanNode.Join join) {
    return join.type() != JoinType.FULL
        && isPartitioned(join.left())
        && !Plans.containsMatch(
            join.right(),
            node ->
                (node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window)
                    && isPartitioned(node));
  }

  private boolean isDivisibleJoin(PlanNode.Join join) {
    if (!isPartitioned(join.left())) {
      return join.type() == JoinType.INNER && isDivisible(join.right());
    }
    return isDivisible(join.left())
        && (isPartitioned(join.right()) ? isDivisible(join.right()) : join.type() != JoinType.FULL);
  }

  private boolean isPartitioned(PlanNode node) {
    return deriver.getProperties(node).isPartitioned();
  }
}
