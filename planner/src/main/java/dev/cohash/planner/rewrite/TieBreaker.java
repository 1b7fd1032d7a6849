package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the limits, windows and array aggregates of a bound plan a total order. Their rows are then
 * a function of their input rows, so any later rule may copy, filter or prune them.
 */
public final class TieBreaker {
  private final Predicate<Variable> isKeyColumn;
  private final boolean appliesToRoot;

  private TieBreaker(Predicate<Variable> isKeyColumn, boolean appliesToRoot) {
    this.isKeyColumn = isKeyColumn;
    this.appliesToRoot = appliesToRoot;
  }

  /**
   * Breaks ties by the columns on which the result of {@code plan} depends, so that no further one
   * is scanned. They are matched by name, which gives every reference to a WITH query the same
   * keys.
   */
  public static TieBreaker createForPlan(PlanNode plan) {
    Set<Variable> liveVariables = new HashSet<>(plan.getOutputs());
    collectLiveVariables(plan, liveVariables);
    Set<String> names = liveVariables.stream().map(Variable::name).collect(Collectors.toSet());
    return new TieBreaker(variable -> names.contains(variable.name()), false);
  }

  /** Breaks ties by all columns, which gives separately planned queries the same keys. */
  public static TieBreaker createForSharedPlan() {
    return new TieBreaker(_ -> true, true);
  }

  private static void collectLiveVariables(PlanNode node, Set<Variable> live) {
    switch (node) {
      case PlanNode.Project project ->
          project.assignments().stream()
              .filter(item -> live.contains(item.output()))
              .forEach(item -> Expressions.collectVariables(item.expression(), live));
      case PlanNode.UnionAll union -> {
        for (int index = 0; index < union.outputs().size(); index++) {
          if (live.contains(union.outputs().get(index))) {
            for (PlanNode input : union.inputs()) {
              live.add(input.getOutputs().get(index));
            }
          }
        }
      }
      default -> live.addAll(Plans.getReferencedVariables(node));
    }
    for (Subquery subquery : Plans.getSubqueries(node)) {
      if (!(subquery instanceof Subquery.Exists)) {
        live.addAll(subquery.plan().getOutputs());
      }
      collectLiveVariables(subquery.plan(), live);
    }
    // A lateral input reads the outputs of the input before it.
    node.getInputs().reversed().forEach(input -> collectLiveVariables(input, live));
  }

  /**
   * Returns {@code node} with a total order, if it needs one. It may then have further outputs.
   *
   * @param isAtRoot whether only operators that no rule copies are above {@code node}
   */
  PlanNode breakTies(PlanNode node, boolean isAtRoot, PlannerContext context) {
    if ((isAtRoot && !appliesToRoot)
        || !OrderDependence.TIES.appliesTo(node)
        || !OrderDependence.readsTable(node)) {
      return node;
    }
    PlanNode input =
        appendTexts(
            SeriesOrder.prependKeys(node.getInputs().getFirst(), isKeyColumn, context), context);
    return switch (node) {
      case PlanNode.Window window ->
          new PlanNode.Window(
              input,
              window.partitionBy(),
              window.orderBy(),
              listTieBreakers(input, window.partitionBy(), window.orderBy()),
              window.calls());
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              input,
              aggregate.keys(),
              aggregate.calls().stream()
                  .map(call -> orderElements(input, aggregate.keys(), call))
                  .toList());
      default -> node.replaceInputs(List.of(sortRows(input, context)));
    };
  }

  /**
   * Adds keys that order equal values, such as 1.0 and 1.00. It adds none above an aggregate or a
   * window, whose results may be estimates, and so have no text.
   */
  private PlanNode appendTexts(PlanNode input, PlannerContext context) {
    if (Plans.containsNestedMatch(
        input, node -> node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window)) {
      return input;
    }
    List<Assignment> texts = new ArrayList<>();
    for (Variable column : input.getOutputs()) {
      if (isKeyColumn.test(column)
          && !column.type().hasIdenticalEquals()
          && column.type().kind() != TypeKind.ARRAY) {
        // The column's name makes the text a key column too.
        texts.add(
            new Assignment(
                context.createVariable(column.name(), DataType.TEXT), createText(column)));
      }
    }
    return texts.isEmpty() ? input : Plans.appendAssignments(input, texts);
  }

  /** Of the floating-point numbers, only zero has two texts. */
  private static Expression createText(Variable column) {
    Expression text = Expressions.createCast(column, DataType.TEXT);
    return column.type().kind().isFloatingPoint()
        ? Expressions.createCase(
            Expressions.createComparison(ScalarFunction.EQUAL, column, Expressions.createDouble(0)),
            text,
            Expressions.createNull(DataType.TEXT))
        : text;
  }

  private AggregateCall orderElements(
      PlanNode input, List<Variable> groupKeys, AggregateCall call) {
    return OrderDependence.dependsOnTies(call)
        ? call.replaceOrder(extendOrder(input, groupKeys, call.orderBy()))
        : call;
  }

  private PlanNode sortRows(PlanNode input, PlannerContext context) {
    SortedPlan sorted =
        SortedPlan.exposeOrder(input, context).orElse(new SortedPlan(input, List.of(), true));
    List<SortKey> keys = extendOrder(input, List.of(), sorted.keys());
    if (keys.equals(sorted.keys())) {
      return input;
    }
    PlanNode rows = sorted.plan() instanceof PlanNode.Sort sort ? sort.input() : sorted.plan();
    return Plans.selectOutputs(new PlanNode.Sort(rows, keys), input.getOutputs());
  }

  private List<SortKey> extendOrder(PlanNode input, List<Variable> groupKeys, List<SortKey> order) {
    return Stream.concat(order.stream(), listTieBreakers(input, groupKeys, order).stream())
        .toList();
  }

  private List<SortKey> listTieBreakers(
      PlanNode input, List<Variable> groupKeys, List<SortKey> order) {
    List<Variable> columns = new ArrayList<>(input.getOutputs());
    columns.removeAll(groupKeys);
    columns.removeAll(Plans.getSortVariables(order));
    return columns.stream().filter(isKeyColumn).map(key -> new SortKey(key, false, false)).toList();
  }
}
