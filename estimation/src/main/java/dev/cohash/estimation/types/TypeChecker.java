package dev.cohash.estimation.types;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.estimation.bounds.relation.SpanningKeys;
import dev.cohash.estimation.types.ValueType.Kind;
import dev.cohash.estimation.types.ValueType.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives each relation of a plan its type, in one pass from the leaves. */
public record TypeChecker(PropertyDeriver properties, Inputs inputs) {
  /** What the rounds of a query have shown. */
  public interface Inputs {
    /** Returns the type of a node that has already run, or of a scan of a partitioned table. */
    Optional<RelationType> findType(PlanNode node);

    /** Returns whether the weights of {@code join} make up for what its broadcast sample lacks. */
    boolean hasUnbiasedWeights(PlanNode.Join join);

    /** Returns whether the bounds show that each seen row of {@code plan} is a true row. */
    boolean hasCertainRows(PlanNode plan);

    /**
     * Returns whether an output of {@code branch}, of the union below {@code aggregate}, hardly
     * biases its sums.
     */
    boolean hasNegligibleBias(PlanNode.Aggregate aggregate, PlanNode branch, int outputIndex);

    /** Returns the most groups that {@code keys} form in {@code plan}, which may be infinity. */
    double getMaxGroupCount(PlanNode plan, List<Variable> keys);
  }

  public RelationType deriveType(PlanNode node) {
    return inputs.findType(node).orElseGet(() -> deriveOperatorType(node));
  }

  private RelationType deriveOperatorType(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _, PlanNode.Values _ -> RelationType.createExact(RowType.COMPLETE);
      case PlanNode.Sort sort -> deriveType(sort.input());
      case PlanNode.Filter filter -> deriveFilterType(filter);
      case PlanNode.Project project ->
          assignOutputs(
              project.getOutputs(),
              List.of(deriveType(project.input())),
              List.of(project.assignments().stream().map(Assignment::expression).toList()));
      case PlanNode.Expand expand ->
          assignOutputs(
              expand.outputs(),
              Collections.nCopies(expand.projections().size(), deriveType(expand.input())),
              expand.projections());
      case PlanNode.UnionAll union -> uniteBranches(union, union.inputs());
      case PlanNode.Join join ->
          new JoinTypes(join, deriveType(join.left()), deriveType(join.right()), properties, inputs)
              .deriveType();
      case PlanNode.Aggregate aggregate -> {
        RelationType input = deriveAggregatedType(aggregate);
        AggregateTypes rules = new AggregateTypes(aggregate, input, GroupSupport.UNKNOWN);
        RelationType groups = isLocal(node) ? rules.deriveLocalType() : rules.deriveType();
        // The weights of a broadcast apply within a group. No group stands for an unmatched one.
        boolean mayLackGroups =
            input.rows() == RowType.WEIGHTED_SAMPLE
                && !aggregate.keys().isEmpty()
                && Plans.containsMatch(aggregate, PlanNode.Broadcast.class::isInstance);
        yield mayLackGroups ? groups.replaceRows(RowType.BOUNDED) : groups;
      }
      case PlanNode.Window window ->
          new WindowTypes(window, deriveWindowInputType(window), isLocal(window)).deriveType();
      case PlanNode.Limit limit -> limitRows(limit);
      case PlanNode.Gather _,
          PlanNode.Broadcast _,
          PlanNode.Input _,
          PlanNode.ForEachPartition _,
          PlanNode.ForEachBucket _ ->
          throw new IllegalArgumentException("no input provides the type of " + node);
    };
  }

  /** A partition also ranks its part of a window that spans partitions, to send fewer rows. */
  private boolean isLocal(PlanNode node) {
    PlanProperties rows = properties.getProperties(node);
    return rows.isPartitioned()
        && !(node instanceof PlanNode.Window window
            && rows.getLocality(window.partitionBy()) instanceof Locality.Spanning);
  }

  /** Grouping sets are outer-joined to their list, only so that a total of no rows exists too. */
  private RelationType deriveFilterType(PlanNode.Filter filter) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
    if (filter.input() instanceof PlanNode.Join join
        && join.left() instanceof PlanNode.Values sets
        && join.keys().size() == 1
        && conjuncts.remove(
            Expressions.createOr(
                sets.outputs().getLast(),
                Expressions.createIsNotNull(join.keys().getFirst().right())))) {
      return filterRows(deriveType(join.right()), Expressions.createAnd(conjuncts));
    }
    RelationType input = deriveType(filter.input());
    boolean isDecided =
        input.rows() == RowType.COMPLETE
            && !input.areExact(conjuncts)
            && new SpanningKeys(properties, inputs::getMaxGroupCount).hasFewRows(filter)
            && inputs.hasCertainRows(filter);
    return isDecided ? input : filterRows(input, filter.predicate());
  }

  private static RelationType filterRows(RelationType input, Expression predicate) {
    if (input.deriveType(predicate).isExact()) {
      return input;
    }
    // Replicates can validate an aggregate of the groups that pass a guard, such as that of a
    // logarithm, or a threshold on estimates from many units.
    RelationType selected =
        input.rows().isUnscaled()
                && (new ExpressionTypes(input).isGuard(predicate)
                    || readsDenseEstimates(input, predicate))
            ? new RelationType(
                RowType.SEEN_GROUPS,
                Map.copyOf(
                    Maps.transformValues(
                        input.values(),
                        value -> value.isExact() ? value : value.widenTo(Kind.ADDITIVE))))
            : input.replaceRows(RowType.BOUNDED);
    return Expressions.splitConjuncts(predicate).stream()
            .anyMatch(conjunct -> maySelectSmallGroups(input, conjunct))
        ? selectSmallGroups(selected)
        : selected;
  }

  private static boolean readsDenseEstimates(RelationType input, Expression predicate) {
    return Expressions.getVariables(predicate).stream()
        .map(input::getValueType)
        .allMatch(value -> value.isAtMost(Kind.SMOOTH) && !value.hasTrait(Trait.SPARSE));
  }

  /** The true groups that are small lack the fewest rows, so their scaled totals are too high. */
  private static RelationType selectSmallGroups(RelationType groups) {
    return groups.addValues(
        Maps.transformValues(
            groups.values(), value -> value.hasTrait(Trait.SPARSE) ? ValueType.BOUNDED : value));
  }

  private static boolean maySelectSmallGroups(RelationType input, Expression conjunct) {
    Expression limited =
        conjunct instanceof Call call
            ? switch (call.function()) {
              case LESS, LESS_OR_EQUAL -> call.arguments().getFirst();
              case GREATER, GREATER_OR_EQUAL -> call.arguments().getLast();
              default -> conjunct;
            }
            : conjunct;
    return input.deriveType(limited).hasTrait(Trait.SPARSE)
        || Expressions.getOperands(conjunct).stream()
            .map(input::deriveType)
            .anyMatch(operand -> operand.isBounded() && operand.hasTrait(Trait.SPARSE));
  }

  private RelationType limitRows(PlanNode.Limit limit) {
    RelationType input = deriveType(limit.input());
    List<SortKey> order = limit.input() instanceof PlanNode.Sort sort ? sort.keys() : List.of();
    if (input.rows() == RowType.COMPLETE && input.areExact(Plans.getSortVariables(order))) {
      return input;
    }
    RelationType selected = input.replaceRows(RowType.BOUNDED);
    return order.stream()
            .limit(1)
            .anyMatch(
                key ->
                    !key.descending() && input.getValueType(key.variable()).hasTrait(Trait.SPARSE))
        ? selectSmallGroups(selected)
        : selected;
  }

  private RelationType deriveAggregatedType(PlanNode.Aggregate aggregate) {
    SpanningKeys keys = new SpanningKeys(properties, inputs::getMaxGroupCount);
    if (!(aggregate.input() instanceof PlanNode.UnionAll union) || keys.hasFewRows(union)) {
      return deriveType(aggregate.input());
    }
    RelationType type =
        uniteBranches(
            union, union.inputs().stream().filter(branch -> !keys.hasFewRows(branch)).toList());
    for (PlanNode branch : Iterables.filter(union.inputs(), keys::hasFewRows)) {
      RelationType branchType = deriveType(branch);
      for (int index = 0; index < union.outputs().size(); index++) {
        Variable output = branch.getOutputs().get(index);
        ValueType value = branchType.getValueType(output);
        if (SpanningKeys.isSumOfValues(branch, output)
            && !value.isAtMost(
                value.hasTrait(Trait.SPARSE) || value.hasTrait(Trait.VALIDATED_BY_ROW)
                    ? Kind.TOTAL
                    : Kind.SMOOTH)
            && !(isOnlySummed(aggregate, union.outputs().get(index))
                && inputs.hasNegligibleBias(aggregate, branch, index))) {
          type = type.addValues(Map.of(union.outputs().get(index), ValueType.BOUNDED));
        }
      }
    }
    return type;
  }

  private static boolean isOnlySummed(PlanNode.Aggregate aggregate, Variable value) {
    return value.type().kind().isNumber()
        && !aggregate.keys().contains(value)
        && aggregate.calls().stream()
            .allMatch(
                call ->
                    call.function() == AggregateFunction.SUM
                        && !call.distinct()
                        && call.filter() == null
                        && call.arguments().getFirst() instanceof Variable);
  }

  /** The totals of a few split keys hardly move the limits of the tiles of all keys. */
  private RelationType deriveWindowInputType(PlanNode.Window window) {
    SpanningKeys keys = new SpanningKeys(properties, inputs::getMaxGroupCount);
    if (window.input() instanceof PlanNode.UnionAll union
        && window.calls().stream().allMatch(call -> call.function() == WindowCall.Function.NTILE)
        && !keys.hasFewRows(union)
        && union.inputs().stream()
            .filter(keys::hasFewRows)
            .map(this::deriveType)
            .allMatch(TypeChecker::hasOnlyTotals)) {
      return uniteBranches(
          union, union.inputs().stream().filter(branch -> !keys.hasFewRows(branch)).toList());
    }
    return deriveType(window.input());
  }

  private static boolean hasOnlyTotals(RelationType groups) {
    return groups.rows().isUnscaled()
        && groups.values().values().stream()
            .allMatch(value -> value.isAtMost(Kind.TOTAL) && !value.hasTrait(Trait.CONDITIONAL));
  }

  private RelationType uniteBranches(PlanNode.UnionAll union, List<PlanNode> branches) {
    return assignOutputs(
        union.outputs(),
        branches.stream().map(this::deriveType).toList(),
        branches.stream().map(PlanNode::getOutputs).toList());
  }

  /** A branch of zeros makes the union a pivot. */
  private static ValueType uniteValues(ValueType first, ValueType second) {
    ValueType united = ValueType.mergeTypes(List.of(first, second));
    return first.kind() == Kind.ZERO || second.kind() == Kind.ZERO
        ? united.setTrait(Trait.CONDITIONAL, true)
        : united;
  }

  /** Each of {@code rows} defines {@code outputs} over the corresponding one of the branches. */
  private static RelationType assignOutputs(
      List<Variable> outputs,
      List<RelationType> branches,
      List<? extends List<? extends Expression>> rows) {
    Map<Expression, ValueType> values = new HashMap<>();
    for (int branch = 0; branch < branches.size(); branch++) {
      for (int index = 0; index < outputs.size(); index++) {
        values.merge(
            outputs.get(index),
            branches.get(branch).deriveType(rows.get(branch).get(index)),
            TypeChecker::uniteValues);
      }
    }
    return new RelationType(
        branches.stream()
            .map(RelationType::rows)
            .reduce(RowType::uniteWith)
            .orElse(RowType.COMPLETE),
        values);
  }
}
