package dev.cohash.estimation.types;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multisets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How often a value reads each estimated aggregate. An error cancels to the first order, and leaves
 * its square, only if the value reads that aggregate more than once.
 */
record EstimateUses(ImmutableMultiset<Estimate> estimates) {
  static final EstimateUses NONE = new EstimateUses(ImmutableMultiset.of());

  /** No rule distinguishes larger counts, which nested formulas would multiply without limit. */
  private static final int MAX_USE_COUNT = 3;

  /**
   * @param definition is equal for the same aggregate of the same rows in different subqueries
   * @param isGrouped whether equal definitions may stand for different groups, as in a self-join
   */
  record Estimate(Variable output, Object definition, boolean isGrouped) {}

  static EstimateUses fromCall(PlanNode.Aggregate aggregate, AggregateCall call) {
    Set<Object> selection = new HashSet<>();
    collectSelection(aggregate, selection);
    if (call.filter() != null) {
      addConditions(call.filter(), selection);
    }
    List<Object> definition =
        List.of(
            call.function(),
            call.arguments().stream().map(EstimateUses::describeExpression).toList(),
            aggregate.keys().stream().map(Variable::name).toList(),
            selection);
    return new EstimateUses(
        ImmutableMultiset.of(new Estimate(call.output(), definition, !aggregate.keys().isEmpty())));
  }

  /** For a value that reads other rows, whose errors are not those of the same columns. */
  static EstimateUses fromWindow(Variable output) {
    return new EstimateUses(ImmutableMultiset.of(new Estimate(output, output, true)));
  }

  private static void collectSelection(PlanNode node, Set<Object> selection) {
    switch (node) {
      case PlanNode.Scan scan -> selection.add(scan.tableId());
      case PlanNode.Filter filter -> addConditions(filter.predicate(), selection);
      default -> {}
    }
    node.getInputs().forEach(input -> collectSelection(input, selection));
  }

  private static void addConditions(Expression predicate, Set<Object> selection) {
    Expressions.splitConjuncts(predicate)
        .forEach(conjunct -> selection.add(describeExpression(conjunct)));
  }

  /** Identifies variables by their names, since each subquery has its own. */
  private static Object describeExpression(Expression expression) {
    return switch (expression) {
      case Variable variable -> variable.name();
      case Call call ->
          List.of(
              call.function(),
              call.arguments().stream().map(EstimateUses::describeExpression).toList());
      default -> expression;
    };
  }

  /** Returns the uses of a value that reads both this one and {@code other}. */
  EstimateUses addUses(EstimateUses other) {
    ImmutableMultiset.Builder<Estimate> sum = ImmutableMultiset.builder();
    Multisets.sum(estimates, other.estimates)
        .forEachEntry((estimate, count) -> sum.addCopies(estimate, Math.min(count, MAX_USE_COUNT)));
    return new EstimateUses(sum.build());
  }

  /** Returns the uses of a value that is either this one or {@code other}. */
  EstimateUses uniteUses(EstimateUses other) {
    return new EstimateUses(ImmutableMultiset.copyOf(Multisets.union(estimates, other.estimates)));
  }

  /** Two groups with one definition are read once each, so a repetition takes three uses. */
  boolean repeatsEveryEstimate() {
    ImmutableMultiset<Object> definitions = listDefinitions();
    return !estimates.isEmpty()
        && estimates.elementSet().stream()
            .allMatch(
                estimate ->
                    estimates.count(estimate) > 1
                        || definitions.count(estimate.definition) > (estimate.isGrouped ? 2 : 1));
  }

  boolean readsSameEstimates(EstimateUses other) {
    return !estimates.isEmpty()
        && listDefinitions().elementSet().equals(other.listDefinitions().elementSet());
  }

  private ImmutableMultiset<Object> listDefinitions() {
    return estimates.stream()
        .map(Estimate::definition)
        .collect(ImmutableMultiset.toImmutableMultiset());
  }
}
