package dev.cohash.planner.distribution;

import com.google.common.collect.Sets;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.rewrite.PredicatePushdown;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Distributes the operators that need all rows of a group. A group keyed by a hierarchy key is
 * complete in one partition, unless that key is NULL: such rows are grouped on the coordinator.
 */
record GroupDistributor(PlannerContext context) {
  SplitPlan distributeAggregate(PlanNode.Aggregate aggregate, SplitPlan input) {
    return distributeGroups(
        aggregate,
        aggregate.keys(),
        input,
        rows -> TwoPhaseAggregation.aggregateStrata(aggregate, rows, context));
  }

  /** Distributes {@code window}, of whose rows only those within {@code limit} are needed. */
  SplitPlan distributeWindow(PlanNode.Window window, SplitPlan input, @Nullable RankLimit limit) {
    return distributeGroups(
        window,
        window.partitionBy(),
        input,
        rows -> {
          SplitPlan needed =
              limit == null
                  ? rows
                  : rows.mapLocal(
                      local -> limit.filterRows(local, window, context::createVariable));
          return window.replaceInputs(List.of(needed.mergeParts(context)));
        });
  }

  private SplitPlan distributeGroups(
      PlanNode operator,
      List<Variable> keys,
      SplitPlan input,
      Function<SplitPlan, PlanNode> computeGlobally) {
    PlanNode local = input.local();
    Set<Variable> nullKeys = Sets.intersection(input.nullInGlobal(), new HashSet<>(keys));
    if (local == null || keys.isEmpty()) {
      return SplitPlan.createGlobal(computeGlobally.apply(input), nullKeys);
    }
    PlanProperties properties = context.getProperties(local);
    List<Variable> nullableKeys =
        switch (properties.getLocality(keys)) {
          case Locality.Confined _ -> List.of();
          case Locality.ConfinedUnlessNull confined -> confined.nullableVariables();
          case Locality.Spanning _ -> null;
        };
    // A global row must not belong to a group that is computed in a partition.
    if (nullableKeys == null
        || (input.global() != null
            && nullKeys.stream()
                .allMatch(key -> properties.isNullable(key) && !nullableKeys.contains(key)))) {
      return SplitPlan.createGlobal(computeGlobally.apply(input));
    }
    Expression hasNoNullKey =
        Expressions.createAnd(nullableKeys.stream().map(Expressions::createIsNotNull).toList());
    List<SplitPlan> results = new ArrayList<>();
    results.add(
        SplitPlan.createLocal(
            operator.replaceInputs(List.of(PredicatePushdown.addPredicate(local, hasNoNullKey)))));
    if (!nullableKeys.isEmpty()) {
      Expression hasNullKey =
          Expressions.createOr(nullableKeys.stream().map(Expressions::createIsNull).toList());
      Set<Variable> nullVariables =
          nullableKeys.size() == 1 && (input.global() == null || nullKeys.containsAll(nullableKeys))
              ? Set.copyOf(nullableKeys)
              : Set.of();
      SplitPlan spanningRows =
          input.mapLocal(rows -> PredicatePushdown.addPredicate(rows, hasNullKey));
      results.add(SplitPlan.createGlobal(computeGlobally.apply(spanningRows), nullVariables));
    } else if (input.global() != null) {
      results.add(
          SplitPlan.createGlobal(computeGlobally.apply(input.getParts().getLast()), nullKeys));
    }
    return SplitPlan.concatenatePlans(operator.getOutputs(), results, context);
  }
}
