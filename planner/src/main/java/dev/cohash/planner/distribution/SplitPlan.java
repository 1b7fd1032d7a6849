package dev.cohash.planner.distribution;

import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relation as the union of two parts, of which at least one is present. Both are needed for the
 * groups of a nullable parent key, and for an outer join from a replicated table.
 *
 * @param outputs the columns of the relation; each part outputs at least these variables
 * @param local the rows that each partition computes for itself
 * @param global the rows that belong to no partition. The coordinator computes them if the plan
 *     contains a Gather; otherwise it reads only replicated tables and can run on any node.
 * @param nullInGlobal outputs that are NULL in every row of {@code global}
 */
record SplitPlan(
    List<Variable> outputs,
    @Nullable PlanNode local,
    @Nullable PlanNode global,
    Set<Variable> nullInGlobal) {
  static SplitPlan createLocal(PlanNode plan) {
    return new SplitPlan(plan.getOutputs(), plan, null, Set.of());
  }

  static SplitPlan createGlobal(PlanNode plan) {
    return createGlobal(plan, Set.of());
  }

  static SplitPlan createGlobal(PlanNode plan, Set<Variable> nullVariables) {
    return new SplitPlan(plan.getOutputs(), null, plan, nullVariables);
  }

  /** Returns the union of {@code plans}, each of which has {@code outputs}. */
  static SplitPlan concatenatePlans(
      List<Variable> outputs, List<SplitPlan> plans, PlannerContext context) {
    List<PlanNode> locals = new ArrayList<>();
    List<PlanNode> globals = new ArrayList<>();
    Set<Variable> nullInGlobal = new HashSet<>(outputs);
    for (SplitPlan plan : plans) {
      if (plan.local != null) {
        locals.add(plan.local);
      }
      if (plan.global != null) {
        globals.add(plan.global);
        nullInGlobal.retainAll(plan.nullInGlobal);
      }
    }
    if (locals.isEmpty() && globals.isEmpty()) {
      return createGlobal(Plans.createValues(outputs, List.of()));
    }
    return new SplitPlan(
        outputs,
        locals.isEmpty() ? null : createUnion(locals, outputs, context),
        globals.isEmpty() ? null : createUnion(Sites.moveToOneSite(globals), outputs, context),
        nullInGlobal);
  }

  /** Returns the union of {@code parts}, which may define the same variables as each other. */
  static PlanNode createUnion(
      List<PlanNode> parts, List<Variable> outputs, PlannerContext context) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return new PlanNode.UnionAll(
        parts.stream()
            .map(part -> new PlanCopy(Plans.selectOutputs(part, outputs), context).getPlan())
            .toList(),
        outputs);
  }

  long countGathers() {
    return getParts().stream()
        .mapToLong(part -> Plans.countNodes(part.getOnlyPart(), PlanNode.Gather.class))
        .sum();
  }

  boolean hasBothParts() {
    return local != null && global != null;
  }

  /** Returns each part that is present as a relation of its own. */
  List<SplitPlan> getParts() {
    return hasBothParts()
        ? List.of(removeGlobal(), new SplitPlan(outputs, null, global, nullInGlobal))
        : List.of(this);
  }

  /**
   * Returns the parts, with the local one divided in two if only some of its branches wait for an
   * earlier round. The others then run in the first round, and are not widened by its intervals.
   */
  List<SplitPlan> getStrata(PlannerContext context) {
    if (local == null) {
      return List.of(this);
    }
    List<SplitPlan> strata = new ArrayList<>();
    Map<Boolean, List<PlanNode>> branches =
        listBranches(local).stream().collect(Collectors.partitioningBy(Sites::containsGather));
    if (branches.containsValue(List.of())) {
      return getParts();
    }
    branches
        .values()
        .forEach(
            plans ->
                strata.add(
                    new SplitPlan(outputs, createUnion(plans, outputs, context), null, Set.of())));
    if (global != null) {
      strata.add(getParts().getLast());
    }
    return List.copyOf(strata);
  }

  /** Returns plans whose union is {@code plan}; they may define the same variables. */
  private static List<PlanNode> listBranches(PlanNode plan) {
    return switch (plan) {
      case PlanNode.UnionAll union ->
          union.inputs().stream()
              .<PlanNode>map(
                  input ->
                      new PlanNode.Project(
                          input, Rewrites.createAssignments(union.outputs(), input.getOutputs())))
              .flatMap(input -> listBranches(input).stream())
              .toList();
      case PlanNode.Filter _, PlanNode.Project _ -> listBranchesOfFirstInput(plan);
      case PlanNode.Limit limit when Barriers.isBarrier(limit) -> listBranchesOfFirstInput(plan);
      case PlanNode.Join join when join.type() != JoinType.FULL -> listBranchesOfFirstInput(plan);
      default -> List.of(plan);
    };
  }

  private static List<PlanNode> listBranchesOfFirstInput(PlanNode plan) {
    List<PlanNode> inputs = plan.getInputs();
    return listBranches(inputs.getFirst()).stream()
        .map(
            branch ->
                plan.replaceInputs(
                    Stream.concat(Stream.of(branch), inputs.stream().skip(1)).toList()))
        .toList();
  }

  /** Returns the plan of the only part. */
  PlanNode getOnlyPart() {
    return Objects.requireNonNull(local != null ? local : global);
  }

  SplitPlan removeGlobal() {
    return new SplitPlan(outputs, local, null, Set.of());
  }

  /** Applies a row-wise operator that results in {@code newOutputs} to both parts. */
  SplitPlan mapParts(List<Variable> newOutputs, UnaryOperator<PlanNode> operator) {
    return new SplitPlan(
        newOutputs,
        local == null ? null : operator.apply(local),
        global == null ? null : operator.apply(global),
        nullInGlobal);
  }

  SplitPlan mapLocal(UnaryOperator<PlanNode> operator) {
    return new SplitPlan(
        outputs, local == null ? null : operator.apply(local), global, nullInGlobal);
  }

  /** Returns all rows as one global plan, which gathers the local part. */
  PlanNode mergeParts(PlannerContext context) {
    List<PlanNode> parts = new ArrayList<>();
    if (local != null) {
      parts.add(new PlanNode.Gather(local));
    }
    if (global != null) {
      parts.add(global);
    }
    return createUnion(Sites.moveToOneSite(parts), outputs, context);
  }
}
