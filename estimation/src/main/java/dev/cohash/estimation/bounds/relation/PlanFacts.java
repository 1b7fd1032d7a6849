package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createNull;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Where the variables of a per-partition plan come from, and what its filters require of them. */
public final class PlanFacts {
  private final Map<Variable, PlanNode> definingNodes = new HashMap<>();
  private final Map<Variable, Expression> definitions = new HashMap<>();
  private final List<Expression> requiredConjuncts = new ArrayList<>();
  private final Map<Variable, Range> filterRanges = new HashMap<>();

  public PlanFacts(PlanNode plan) {
    collectFacts(plan, true);
  }

  /** Returns the node that first outputs {@code variable}; a Broadcast counts as a leaf. */
  public PlanNode getDefiningNode(Variable variable) {
    return requireNonNull(definingNodes.get(variable), variable::toString);
  }

  /**
   * Returns {@code expression} with the variables of Project nodes replaced by their values, except
   * those that an outer join may set to NULL where their expression would not be.
   */
  public Expression inlineProjections(Expression expression) {
    return Expressions.substituteVariables(expression, definitions);
  }

  /**
   * Returns the inlined argument if {@code variable} is its LAG or LEAD by 1, without a default.
   */
  public Optional<Expression> findAdjacentValue(Variable variable) {
    if (!(getDefiningNode(variable) instanceof PlanNode.Window window)) {
      return Optional.empty();
    }
    return window.calls().stream()
        .filter(call -> call.output().equals(variable))
        .filter(
            call ->
                call.function() == WindowCall.Function.LAG
                    || call.function() == WindowCall.Function.LEAD)
        .filter(call -> call.arguments().get(1).equals(Expressions.createBigint(1)))
        .filter(
            call ->
                call.arguments().getLast() instanceof Literal literal && literal.value() == null)
        .map(call -> inlineProjections(call.arguments().getFirst()))
        .findFirst();
  }

  /** Returns conjuncts, with projections inlined, that every row of the plan has satisfied. */
  public List<Expression> getRequiredConjuncts() {
    return requiredConjuncts;
  }

  /** Returns the range to which filters confine {@code variable} where it is not NULL. */
  public Range getFilterRange(Variable variable) {
    return filterRanges.getOrDefault(variable, Range.UNBOUNDED);
  }

  /** Returns the constants of which a filter requires {@code variable} to equal one. */
  public Optional<List<Literal>> findRequiredValues(Variable variable) {
    for (Expression conjunct : requiredConjuncts) {
      List<Optional<List<Literal>>> alternatives =
          Expressions.splitDisjuncts(conjunct).stream()
              .map(disjunct -> findValues(disjunct, variable))
              .toList();
      if (alternatives.stream().allMatch(Optional::isPresent)) {
        return Optional.of(
            alternatives.stream().flatMap(values -> values.orElseThrow().stream()).toList());
      }
    }
    return Optional.empty();
  }

  public static int getColumnIndex(PlanNode.Scan scan, Variable variable) {
    return scan.columnIndexes().get(scan.outputs().indexOf(variable));
  }

  private static Optional<List<Literal>> findValues(Expression predicate, Variable variable) {
    if (!(predicate instanceof Call call)
        || call.arguments().isEmpty()
        || !call.arguments().getFirst().equals(variable)) {
      return Optional.empty();
    }
    List<Expression> candidates = call.arguments().subList(1, call.arguments().size());
    return switch (call.function()) {
      case IS_NULL -> Optional.of(List.of(createNull(variable.type())));
      case EQUAL, IN ->
          candidates.stream().allMatch(Literal.class::isInstance)
              ? Optional.of(
                  candidates.stream()
                      .map(Literal.class::cast)
                      .filter(literal -> literal.value() != null)
                      .toList())
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  /** {@code isRequired} tells whether every row of the plan derives from a row of {@code node}. */
  private void collectFacts(PlanNode node, boolean isRequired) {
    if (!(node instanceof PlanNode.Broadcast)) {
      List<PlanNode> inputs = node.getInputs();
      for (int index = 0; index < inputs.size(); index++) {
        Set<Variable> earlierVariables = Set.copyOf(definitions.keySet());
        collectFacts(inputs.get(index), isRequired && requiresInput(node, index));
        if (isNullExtended(node, index)) {
          definitions
              .entrySet()
              .removeIf(
                  entry ->
                      !earlierVariables.contains(entry.getKey())
                          && !NullAnalysis.propagatesNull(
                              entry.getValue(), Expressions.getVariables(entry.getValue())));
        }
      }
    }
    node.getOutputs().forEach(output -> definingNodes.putIfAbsent(output, node));
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(item -> !item.output().equals(item.expression()))
          .forEach(item -> definitions.put(item.output(), inlineProjections(item.expression())));
    }
    // A window function below a filter has read the rows that the filter rejects.
    if (node instanceof PlanNode.Filter filter
        && !Plans.containsMatch(node, PlanNode.Window.class::isInstance)) {
      for (Expression conjunct :
          Expressions.splitConjuncts(inlineProjections(filter.predicate()))) {
        addFilterRange(conjunct);
        if (isRequired) {
          requiredConjuncts.add(conjunct);
        }
      }
    }
  }

  private static boolean isNullExtended(PlanNode node, int inputIndex) {
    return node instanceof PlanNode.Join join
        && (join.type() == JoinType.FULL || (join.type() == JoinType.LEFT && inputIndex == 1));
  }

  private static boolean requiresInput(PlanNode node, int inputIndex) {
    return switch (node) {
      case PlanNode.Join join ->
          join.type() == JoinType.INNER || (inputIndex == 0 && join.type() != JoinType.FULL);
      case PlanNode.Aggregate aggregate -> !aggregate.keys().isEmpty();
      default -> !(node instanceof PlanNode.UnionAll);
    };
  }

  private void addFilterRange(Expression conjunct) {
    ConstantComparison comparison = ConstantComparison.matchPredicate(conjunct).orElse(null);
    if (comparison == null) {
      return;
    }
    Literal literal = comparison.constant();
    Variable variable = comparison.findVariable().orElse(null);
    if (variable != null
        && !ValueEncoding.isOpaque(variable.type())
        && !ValueEncoding.isOpaque(literal.type())
        && literal.type().kind() != TypeKind.BOOLEAN) {
      double value = ValueEncoding.encodeValue(literal.type(), comparison.getValue());
      boolean isDiscrete =
          literal.type().kind().isInteger() || literal.type().kind() == TypeKind.DATE;
      double step =
          comparison.isStrict()
                  && isDiscrete
                  && variable.type().hasLongEncoding()
                  && variable.type().scale() == 0
              ? ValueEncoding.getUnit(variable.type())
              : 0;
      Range range =
          new Range(
              comparison.isLowerBound() ? value + step : Double.NEGATIVE_INFINITY,
              comparison.isUpperBound() ? value - step : Double.POSITIVE_INFINITY);
      filterRanges.merge(
          variable, RoundingErrors.widenRange(variable.type(), range), Range::intersectRange);
    }
  }
}
