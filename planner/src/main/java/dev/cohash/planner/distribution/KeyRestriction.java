package dev.cohash.planner.distribution;

import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Barriers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Selects the rows of a logical plan in which a root key is regular, or all other rows: those in
 * which it is split or NULL. The filter moves down to every scan that it applies to.
 *
 * @param splitKeys of each root table that is hashed on the key; a regular key is split in none
 */
record KeyRestriction(List<SplitKeys> splitKeys, boolean selectsRegular) {
  /** Returns the two restrictions, which select disjoint sets of rows and together all rows. */
  static List<KeyRestriction> createBoth(List<SplitKeys> splitKeys) {
    return List.of(new KeyRestriction(splitKeys, true), new KeyRestriction(splitKeys, false));
  }

  private static PlanNode createEmptyPlan(PlanNode plan) {
    return Plans.createValues(plan.getOutputs(), List.of());
  }

  /** Returns the selected rows of {@code plan}, or empty if its filters prove that it has none. */
  Optional<PlanNode> restrictPlan(PlanNode plan, Variable key) {
    return switch (plan) {
      case PlanNode.Filter filter when impliesSelection(filter, key, !selectsRegular) ->
          Optional.empty();
      case PlanNode.Filter filter when impliesSelection(filter, key, selectsRegular) ->
          Optional.of(plan);
      case PlanNode.Filter _, PlanNode.Sort _ -> restrictInput(plan, key);
      case PlanNode.Limit limit when Barriers.isBarrier(limit) -> restrictInput(plan, key);
      case PlanNode.Aggregate aggregate when aggregate.keys().contains(key) ->
          restrictInput(plan, key);
      case PlanNode.Window window when window.partitionBy().contains(key) ->
          restrictInput(plan, key);
      case PlanNode.Project project -> restrictProject(project, key);
      case PlanNode.UnionAll union -> restrictUnion(union, key);
      case PlanNode.Join join when join.type() != JoinType.FULL -> restrictJoin(join, key);
      case PlanNode.Values values when values.rows().rowCount() == 0 -> Optional.empty();
      default -> addFilter(plan, key);
    };
  }

  /** Returns the rows of {@code join} that derive from the selected rows of its inputs. */
  Optional<PlanNode> restrictInputs(PlanNode.Join join, JoinKey key) {
    Optional<PlanNode> left = restrictPlan(join.left(), key.left());
    Optional<PlanNode> right = restrictPlan(join.right(), key.right());
    boolean isEmpty =
        switch (join.type()) {
          case INNER, SEMI -> left.isEmpty() || right.isEmpty();
          case LEFT, ANTI -> left.isEmpty();
          case FULL -> left.isEmpty() && right.isEmpty();
        };
    return isEmpty
        ? Optional.empty()
        : Optional.of(
            join.replaceInputs(
                List.of(
                    left.orElseGet(() -> createEmptyPlan(join.left())),
                    right.orElseGet(() -> createEmptyPlan(join.right())))));
  }

  /** Restricts the only input of {@code plan}. */
  Optional<PlanNode> restrictInput(PlanNode plan, Variable key) {
    return restrictPlan(plan.getInputs().getFirst(), key)
        .map(input -> plan.replaceInputs(List.of(input)));
  }

  private Optional<PlanNode> restrictProject(PlanNode.Project project, Variable key) {
    Assignment definition = project.assignments().get(project.getOutputs().indexOf(key));
    return Expressions.stripLosslessCasts(definition.expression()) instanceof Variable source
            && isComparable(source)
        ? restrictInput(project, source)
        : addFilter(project, key);
  }

  private Optional<PlanNode> restrictUnion(PlanNode.UnionAll union, Variable key) {
    int columnIndex = union.outputs().indexOf(key);
    List<PlanNode> inputs =
        union.inputs().stream()
            .flatMap(input -> restrictPlan(input, input.getOutputs().get(columnIndex)).stream())
            .toList();
    return inputs.isEmpty() ? Optional.empty() : Optional.of(union.replaceInputs(inputs));
  }

  private Optional<PlanNode> restrictJoin(PlanNode.Join join, Variable key) {
    boolean isLeft = join.left().getOutputs().contains(key);
    if (!isLeft && join.type() != JoinType.INNER) {
      return addFilter(join, key);
    }
    for (JoinKey joinKey : join.keys()) {
      if ((isLeft ? joinKey.left() : joinKey.right()).equals(key) && isComparable(joinKey)) {
        return restrictInputs(join, joinKey);
      }
    }
    int inputIndex = isLeft ? 0 : 1;
    return restrictPlan(join.getInputs().get(inputIndex), key)
        .map(
            input -> {
              List<PlanNode> inputs = new ArrayList<>(join.getInputs());
              inputs.set(inputIndex, input);
              return join.replaceInputs(inputs);
            });
  }

  private boolean isComparable(JoinKey key) {
    return isComparable(key.left()) && isComparable(key.right());
  }

  private boolean isComparable(Variable key) {
    return splitKeys.stream().allMatch(keys -> keys.isComparable(key.type()));
  }

  private boolean impliesSelection(PlanNode.Filter filter, Variable key, boolean regular) {
    return regular
        ? splitKeys.stream().allMatch(keys -> keys.impliesRegular(filter.predicate(), key))
        : Expressions.splitDisjuncts(filter.predicate()).stream()
            .allMatch(
                item -> splitKeys.stream().anyMatch(keys -> keys.impliesSplitOrNull(item, key)));
  }

  private Optional<PlanNode> addFilter(PlanNode plan, Variable key) {
    Expression isSplit =
        Expressions.createOr(splitKeys.stream().map(keys -> keys.createIsSplit(key)).toList());
    return Optional.of(
        new PlanNode.Filter(
            plan,
            selectsRegular
                ? Expressions.createNot(isSplit)
                : Expressions.createOr(isSplit, Expressions.createIsNull(key))));
  }
}
