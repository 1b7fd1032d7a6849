package dev.cohash.planner.distribution;

import static dev.cohash.planner.support.Joins.swapInputs;

import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.BroadcastChooser;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Distributes a join. A partition can decide that one of its own rows has no match, but never that
 * a global row has none: that is decided on the coordinator, from the matches of all partitions. Of
 * two inputs that are not co-located, one is gathered and broadcast.
 */
record JoinDistributor(GroupDistributor groups, PlannerContext context, boolean readsSplitKeys) {
  /** Beyond this, a plan's rounds and bounds cost more than its broadcasts save. */
  private static final int MAX_GATHERS_PER_SCAN = 4;

  /**
   * Returns the logical {@code join} over its distributed inputs. An outer join, or one of inputs
   * with two parts, repeats its inputs, so nested ones grow exponentially. Past a limit, each input
   * is gathered once instead, if the join has keys by which an exchange can divide large inputs.
   */
  SplitPlan distributeLogicalJoin(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    SplitPlan distributed = distributeJoin(join, left, right);
    long gatherCount = distributed.countGathers();
    return !join.keys().isEmpty()
            && gatherCount > MAX_GATHERS_PER_SCAN * Plans.countNodes(join, PlanNode.Scan.class)
            && gatherCount > left.countGathers() + right.countGathers() + join.getInputs().size()
        ? gatherInputs(join, left, right)
        : distributed;
  }

  /** Returns {@code join} over the given inputs; its own inputs only describe their columns. */
  private SplitPlan distributeJoin(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    if (join.type() == JoinType.FULL) {
      return distributeFullJoin(join, left, right);
    }
    SplitPlan matchable =
        right.hasBothParts() && hasNullKey(swapInputs(join, join.type()), right)
            ? right.removeGlobal()
            : right;
    if (readsSplitKeys
        && join.type() == JoinType.LEFT
        && left.local() == null
        && matchable.hasBothParts()) {
      // Gathering the right input would fetch a whole root table because of its few split rows.
      SplitPlan matches = distributeJoin(replaceType(join, JoinType.INNER), left, matchable);
      SplitPlan unmatched = distributeJoin(replaceType(join, JoinType.ANTI), left, matchable);
      return SplitPlan.concatenatePlans(
          join.getOutputs(),
          List.of(matches, appendNulls(unmatched, join.right().getOutputs())),
          context);
    }
    List<SplitPlan> rightParts =
        join.type() != JoinType.INNER && matchable.hasBothParts()
            ? List.of(gatherRightInput(join, matchable))
            : matchable.getParts();
    List<SplitPlan> results = new ArrayList<>();
    for (SplitPlan leftPart : left.getParts()) {
      if (!hasNullKey(join, leftPart)) {
        rightParts.forEach(rightPart -> results.add(joinParts(join, leftPart, rightPart)));
      } else if (join.type() == JoinType.LEFT) {
        results.add(appendNulls(leftPart, join.right().getOutputs()));
      } else if (join.type() == JoinType.ANTI) {
        results.add(leftPart);
      }
    }
    return SplitPlan.concatenatePlans(join.getOutputs(), results, context);
  }

  private SplitPlan distributeFullJoin(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    List<SplitPlan> results = new ArrayList<>();
    SplitPlan matchableLeft = left;
    SplitPlan matchableRight = right;
    if (left.hasBothParts() && hasNullKey(join, left)) {
      results.add(appendNulls(left.getParts().getLast(), join.right().getOutputs()));
      matchableLeft = left.removeGlobal();
    }
    if (right.hasBothParts() && hasNullKey(swapInputs(join, JoinType.FULL), right)) {
      results.add(appendNulls(right.getParts().getLast(), join.left().getOutputs()));
      matchableRight = right.removeGlobal();
    }
    if ((matchableLeft.local() == null && matchableRight.local() == null)
        || isColocated(join, matchableLeft, matchableRight)) {
      results.add(joinParts(join, matchableLeft, matchableRight));
    } else if (exchangesInputs(join, matchableLeft, matchableRight)) {
      results.add(gatherInputs(join, matchableLeft, matchableRight));
    } else if (matchableLeft.local() == null) {
      results.add(
          distributeFullJoin(swapInputs(join, JoinType.FULL), matchableRight, matchableLeft));
    } else {
      results.add(distributeJoin(replaceType(join, JoinType.LEFT), matchableLeft, matchableRight));
      SplitPlan unmatched =
          distributeJoin(swapInputs(join, JoinType.ANTI), matchableRight, matchableLeft);
      results.add(appendNulls(unmatched, join.left().getOutputs()));
    }
    return SplitPlan.concatenatePlans(join.getOutputs(), results, context);
  }

  /** Joins two relations that have one part each. */
  private SplitPlan joinParts(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    if (exchangesInputs(join, left, right)) {
      return gatherInputs(join, left, right);
    }
    PlanNode leftPlan = left.getOnlyPart();
    PlanNode rightPlan = right.getOnlyPart();
    if (left.local() == null) {
      return right.local() == null
          ? SplitPlan.createGlobal(
              join.replaceInputs(Sites.moveToOneSite(List.of(leftPlan, rightPlan))),
              join.type() == JoinType.FULL ? Set.of() : left.nullInGlobal())
          : joinGlobalWithLocal(join, left, right);
    }
    if (right.local() == null) {
      return SplitPlan.createLocal(
          join.replaceInputs(List.of(leftPlan, Sites.moveToNodes(rightPlan, context))));
    }
    if (isColocated(join, left, right)) {
      return SplitPlan.createLocal(join.replaceInputs(List.of(leftPlan, rightPlan)));
    }
    return new BroadcastChooser(context).broadcastsLeft(join)
        ? joinParts(join, SplitPlan.createGlobal(left.mergeParts(context)), right)
        : joinParts(join, left, gatherRightInput(join, right));
  }

  /** Returns whether each broadcast that could join the inputs costs more than an exchange. */
  private boolean exchangesInputs(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    if (!context.plansShuffle()
        || join.keys().isEmpty()
        || (left.local() == null && right.local() == null)
        || isColocated(join, left, right)) {
      return false;
    }
    return (right.local() == null || isCostlyToBroadcast(left, right))
        && (left.local() == null
            || isCostlyToBroadcast(
                right.local() == null ? right : gatherRightInput(join, right), left));
  }

  private boolean isCostlyToBroadcast(SplitPlan build, SplitPlan probe) {
    PlanNode rows = build.mergeParts(context);
    return Sites.containsGather(rows) && context.prefersExchange(rows, probe.mergeParts(context));
  }

  /** The planner of the shuffle moves this join from the coordinator to the nodes. */
  private SplitPlan gatherInputs(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    return SplitPlan.createGlobal(
        join.replaceInputs(
            Sites.moveToOneSite(List.of(left.mergeParts(context), right.mergeParts(context)))));
  }

  private SplitPlan joinGlobalWithLocal(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    if (isExistenceTest(join)
        && join.condition().equals(Literal.TRUE)
        && Sites.containsGather(left.getOnlyPart())
        && !new BroadcastChooser(context).broadcastsLeft(join)) {
      // Gathering the distinct keys runs in parallel with the left input, and not after it.
      return joinParts(join, left, gatherRightInput(join, right));
    }
    SplitPlan matches = joinParts(swapInputs(join, JoinType.INNER), right, left);
    if (join.type() == JoinType.INNER) {
      return matches;
    }
    if (join.type() == JoinType.LEFT) {
      SplitPlan unmatched = joinParts(replaceType(join, JoinType.ANTI), left, right);
      return SplitPlan.concatenatePlans(
          join.getOutputs(),
          List.of(matches, appendNulls(unmatched, join.right().getOutputs())),
          context);
    }
    // Left rows that agree on the variables that the join reads have the same matches.
    List<Variable> variables = getJoinVariables(join, join.left());
    PlanCopy matched = new PlanCopy(gatherDistinct(matches, variables), context);
    List<JoinKey> keys =
        variables.stream()
            .map(
                variable -> {
                  Variable copy = matched.getVariable(variable);
                  return new JoinKey(
                      variable, copy, context.getProperties(matched.getPlan()).isNullable(copy));
                })
            .toList();
    return joinParts(
        new PlanNode.Join(join.type(), join.left(), matched.getPlan(), keys, Literal.TRUE),
        left,
        SplitPlan.createGlobal(matched.getPlan()));
  }

  private SplitPlan gatherRightInput(PlanNode.Join join, SplitPlan right) {
    return SplitPlan.createGlobal(
        isExistenceTest(join)
            ? gatherDistinct(right, getJoinVariables(join, join.right()))
            : right.mergeParts(context));
  }

  /**
   * Returns the distinct values of {@code variables}; without any, one row if {@code rows} has one.
   */
  private PlanNode gatherDistinct(SplitPlan rows, List<Variable> variables) {
    if (variables.isEmpty()) {
      return rows.mapLocal(local -> new PlanNode.Limit(local, 0, 1L)).mergeParts(context);
    }
    PlanNode.Aggregate distinct =
        new PlanNode.Aggregate(rows.getParts().getFirst().getOnlyPart(), variables, List.of());
    return groups.distributeAggregate(distinct, rows).mergeParts(context);
  }

  /** A join that can match no rows is co-located as well. */
  private boolean isColocated(PlanNode.Join join, SplitPlan left, SplitPlan right) {
    return left.global() == null
        && right.global() == null
        && (NullAnalysis.rejectsNull(join.condition(), List.of())
            || Joins.isColocated(
                context.getProperties(left.getOnlyPart()),
                context.getProperties(right.getOnlyPart()),
                join.keys()));
  }

  /** Returns whether no row of the global part of {@code left} can match, for its NULL key. */
  private static boolean hasNullKey(PlanNode.Join join, SplitPlan left) {
    return left.global() != null
        && join.keys().stream()
            .anyMatch(key -> !key.nullsEqual() && left.nullInGlobal().contains(key.left()));
  }

  private static boolean isExistenceTest(PlanNode.Join join) {
    return join.type() == JoinType.SEMI || join.type() == JoinType.ANTI;
  }

  private static List<Variable> getJoinVariables(PlanNode.Join join, PlanNode input) {
    return input.getOutputs().stream()
        .filter(Plans.getReferencedVariables(join)::contains)
        .toList();
  }

  private SplitPlan appendNulls(SplitPlan rows, List<Variable> variables) {
    List<Variable> outputs = new ArrayList<>(rows.outputs());
    outputs.addAll(variables);
    Set<Variable> nullInGlobal = new HashSet<>(rows.nullInGlobal());
    nullInGlobal.addAll(variables);
    SplitPlan extended =
        rows.mapParts(outputs, part -> Joins.appendNulls(part, rows.outputs(), variables, context));
    return new SplitPlan(outputs, extended.local(), extended.global(), nullInGlobal);
  }

  private static PlanNode.Join replaceType(PlanNode.Join join, JoinType type) {
    return new PlanNode.Join(type, join.left(), join.right(), join.keys(), join.condition());
  }
}
