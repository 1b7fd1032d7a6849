package dev.cohash.common.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds, inspects and rewrites plan trees. */
public final class Plans {
  private Plans() {}

  /** Returns constant {@code rows} of boxed values. */
  public static PlanNode createValues(List<Variable> outputs, List<? extends List<?>> rows) {
    return new PlanNode.Values(
        List.copyOf(outputs), Batch.fromRows(outputs.stream().map(Variable::type).toList(), rows));
  }

  /** Returns {@code input} filtered, or itself if {@code predicate} is TRUE. */
  public static PlanNode createFilter(PlanNode input, Expression predicate) {
    return predicate.equals(Literal.TRUE) ? input : new PlanNode.Filter(input, predicate);
  }

  /** Returns a plan that outputs exactly {@code outputs}, which {@code input} provides. */
  public static PlanNode selectOutputs(PlanNode input, List<Variable> outputs) {
    return input.getOutputs().equals(outputs)
        ? input
        : new PlanNode.Project(input, createIdentityAssignments(outputs));
  }

  /** Returns a plan with the outputs of {@code input}, followed by {@code assignments}. */
  public static PlanNode appendAssignments(PlanNode input, List<Assignment> assignments) {
    if (assignments.isEmpty()) {
      return input;
    }
    return new PlanNode.Project(
        input,
        Stream.concat(createIdentityAssignments(input.getOutputs()).stream(), assignments.stream())
            .toList());
  }

  public static List<Assignment> createIdentityAssignments(Collection<Variable> variables) {
    return variables.stream().map(variable -> new Assignment(variable, variable)).toList();
  }

  /** Applies {@code rewrite} to the direct inputs of {@code node}. */
  public static PlanNode mapInputs(PlanNode node, UnaryOperator<PlanNode> rewrite) {
    List<PlanNode> inputs = new ArrayList<>(node.getInputs());
    inputs.replaceAll(rewrite);
    return node.replaceInputs(inputs);
  }

  /** Applies {@code rewrite} to every node, inputs first. */
  public static PlanNode transformBottomUp(PlanNode node, UnaryOperator<PlanNode> rewrite) {
    return rewrite.apply(mapInputs(node, input -> transformBottomUp(input, rewrite)));
  }

  /** Returns whether {@code matcher} accepts {@code node} or a node below it. */
  public static boolean containsMatch(PlanNode node, Predicate<PlanNode> matcher) {
    if (matcher.test(node)) {
      return true;
    }
    for (PlanNode input : node.getInputs()) {
      if (containsMatch(input, matcher)) {
        return true;
      }
    }
    return false;
  }

  /** Counts the operators of {@code type} in {@code plan}, a shared one once for each use. */
  public static long countNodes(PlanNode plan, Class<? extends PlanNode> type) {
    long count = type.isInstance(plan) ? 1 : 0;
    for (PlanNode input : plan.getInputs()) {
      count += countNodes(input, type);
    }
    return count;
  }

  /** Like {@link #containsMatch}, but also searches the plans of subqueries. */
  public static boolean containsNestedMatch(PlanNode plan, Predicate<PlanNode> matcher) {
    return containsMatch(
        plan,
        node ->
            matcher.test(node)
                || getSubqueries(node).stream()
                    .anyMatch(subquery -> containsNestedMatch(subquery.plan(), matcher)));
  }

  /** Returns the subqueries in the expressions of {@code node} itself. */
  public static List<Subquery> getSubqueries(PlanNode node) {
    List<Subquery> subqueries = new ArrayList<>();
    getExpressions(node).forEach(expression -> collectSubqueries(expression, subqueries));
    return subqueries;
  }

  private static void collectSubqueries(Expression expression, List<Subquery> subqueries) {
    if (expression instanceof Subquery subquery) {
      subqueries.add(subquery);
    }
    Expressions.getOperands(expression).forEach(operand -> collectSubqueries(operand, subqueries));
  }

  /**
   * Applies {@code rewrite} to the expressions of {@code node} itself; keys are not expressions.
   */
  public static PlanNode mapExpressions(PlanNode node, UnaryOperator<Expression> rewrite) {
    return switch (node) {
      case PlanNode.Filter filter ->
          new PlanNode.Filter(filter.input(), rewrite.apply(filter.predicate()));
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream()
                  .map(item -> new Assignment(item.output(), rewrite.apply(item.expression())))
                  .toList());
      case PlanNode.Join join ->
          new PlanNode.Join(
              join.type(), join.left(), join.right(), join.keys(), rewrite.apply(join.condition()));
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              aggregate.input(),
              aggregate.keys(),
              aggregate.calls().stream().map(call -> mapExpressions(call, rewrite)).toList());
      case PlanNode.Expand expand ->
          new PlanNode.Expand(
              expand.input(),
              expand.outputs(),
              expand.projections().stream()
                  .map(projection -> projection.stream().map(rewrite).toList())
                  .toList());
      case PlanNode.Window window ->
          new PlanNode.Window(
              window.input(),
              window.partitionBy(),
              window.orderBy(),
              window.tieBreakers(),
              window.calls().stream().map(call -> mapExpressions(call, rewrite)).toList());
      default -> node;
    };
  }

  /** Applies {@code rewrite} to the arguments and the filter of {@code call}. */
  public static AggregateCall mapExpressions(
      AggregateCall call, UnaryOperator<Expression> rewrite) {
    return new AggregateCall(
        call.output(),
        call.function(),
        call.arguments().stream().map(rewrite).toList(),
        call.distinct(),
        call.filter() == null ? null : rewrite.apply(call.filter()),
        call.orderBy());
  }

  private static WindowCall mapExpressions(WindowCall call, UnaryOperator<Expression> rewrite) {
    WindowCall.Frame frame = call.frame();
    return new WindowCall(
        call.output(),
        call.function(),
        call.arguments().stream().map(rewrite).toList(),
        new WindowCall.Frame(
            frame.unit(), mapOffset(frame.start(), rewrite), mapOffset(frame.end(), rewrite)));
  }

  private static WindowCall.Bound mapOffset(
      WindowCall.Bound bound, UnaryOperator<Expression> rewrite) {
    return bound.offset() == null
        ? bound
        : new WindowCall.Bound(bound.kind(), rewrite.apply(bound.offset()));
  }

  /**
   * Renames the variables that {@code node} itself defines or uses as keys, not its expressions.
   */
  public static PlanNode mapVariables(PlanNode node, UnaryOperator<Variable> rename) {
    UnaryOperator<List<Variable>> renameAll = variables -> variables.stream().map(rename).toList();
    return switch (node) {
      case PlanNode.Scan scan ->
          new PlanNode.Scan(scan.tableId(), scan.columnIndexes(), renameAll.apply(scan.outputs()));
      case PlanNode.Values values ->
          new PlanNode.Values(renameAll.apply(values.outputs()), values.rows());
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream()
                  .map(item -> new Assignment(rename.apply(item.output()), item.expression()))
                  .toList());
      case PlanNode.Join join ->
          new PlanNode.Join(
              join.type(),
              join.left(),
              join.right(),
              join.keys().stream()
                  .map(
                      key ->
                          new JoinKey(
                              rename.apply(key.left()),
                              rename.apply(key.right()),
                              key.nullsEqual()))
                  .toList(),
              join.condition());
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              aggregate.input(),
              renameAll.apply(aggregate.keys()),
              aggregate.calls().stream().map(call -> mapVariables(call, rename)).toList());
      case PlanNode.Expand expand ->
          new PlanNode.Expand(
              expand.input(), renameAll.apply(expand.outputs()), expand.projections());
      case PlanNode.Window window ->
          new PlanNode.Window(
              window.input(),
              renameAll.apply(window.partitionBy()),
              mapSortKeys(window.orderBy(), rename),
              mapSortKeys(window.tieBreakers(), rename),
              window.calls().stream()
                  .map(
                      call ->
                          new WindowCall(
                              rename.apply(call.output()),
                              call.function(),
                              call.arguments(),
                              call.frame()))
                  .toList());
      case PlanNode.Sort sort -> new PlanNode.Sort(sort.input(), mapSortKeys(sort.keys(), rename));
      case PlanNode.UnionAll union ->
          new PlanNode.UnionAll(union.inputs(), renameAll.apply(union.outputs()));
      case PlanNode.Input input ->
          new PlanNode.Input(input.inputIndex(), renameAll.apply(input.outputs()));

      case PlanNode.ForEachPartition loop ->
          new PlanNode.ForEachPartition(
              loop.input(),
              loop.attributes().stream().map(item -> mapVariables(item, rename)).toList());
      default -> node;
    };
  }

  /** Returns a form of {@code plan} that is equal for plans that differ only in their variables. */
  public static PlanNode renumberVariables(PlanNode plan) {
    AtomicInteger variableCount = new AtomicInteger();
    return renameVariables(
        plan,
        variable ->
            new Variable(variableCount.getAndIncrement(), variable.name(), variable.type()));
  }

  /** Replaces each variable that {@code plan} defines by one result of {@code replacement}. */
  public static PlanNode renameVariables(PlanNode plan, UnaryOperator<Variable> replacement) {
    Map<Variable, Variable> renumbered = new HashMap<>();
    UnaryOperator<Variable> renumber =
        variable -> renumbered.computeIfAbsent(variable, replacement);
    return transformBottomUp(
        plan,
        node ->
            mapVariables(
                mapExpressions(node, item -> Expressions.substituteVariables(item, renumbered)),
                renumber));
  }

  private static PartitionAttribute mapVariables(
      PartitionAttribute attribute, UnaryOperator<Variable> rename) {
    Variable output = rename.apply(attribute.output());
    return switch (attribute) {
      case PartitionAttribute.PartitionIndex _ -> new PartitionAttribute.PartitionIndex(output);
      case PartitionAttribute.UnitId _ -> new PartitionAttribute.UnitId(output);
      case PartitionAttribute.BucketCount _ -> new PartitionAttribute.BucketCount(output);
      case PartitionAttribute.RowCount count ->
          new PartitionAttribute.RowCount(output, count.tableId());
      case PartitionAttribute.ColumnSum sum ->
          new PartitionAttribute.ColumnSum(output, sum.tableId(), sum.columnIndex());
    };
  }

  private static AggregateCall mapVariables(AggregateCall call, UnaryOperator<Variable> rename) {
    return new AggregateCall(
        rename.apply(call.output()),
        call.function(),
        call.arguments(),
        call.distinct(),
        call.filter(),
        mapSortKeys(call.orderBy(), rename));
  }

  private static List<SortKey> mapSortKeys(List<SortKey> keys, UnaryOperator<Variable> rename) {
    return keys.stream()
        .map(key -> new SortKey(rename.apply(key.variable()), key.descending(), key.nullsFirst()))
        .toList();
  }

  /** Returns the expressions that {@link #mapExpressions} visits. */
  public static List<Expression> getExpressions(PlanNode node) {
    List<Expression> expressions = new ArrayList<>();
    PlanNode _ =
        mapExpressions(
            node,
            expression -> {
              expressions.add(expression);
              return expression;
            });
    return expressions;
  }

  /** Returns the variables that {@code node} itself reads, in its expressions and as keys. */
  public static Set<Variable> getReferencedVariables(PlanNode node) {
    Set<Variable> variables = new LinkedHashSet<>();
    switch (node) {
      case PlanNode.Join join ->
          join.keys().forEach(key -> variables.addAll(List.of(key.left(), key.right())));
      case PlanNode.Aggregate aggregate -> {
        variables.addAll(aggregate.keys());
        aggregate.calls().forEach(call -> variables.addAll(getSortVariables(call.orderBy())));
      }
      case PlanNode.Window window -> {
        variables.addAll(window.partitionBy());
        variables.addAll(getSortVariables(window.getSortKeys()));
      }
      case PlanNode.Sort sort -> variables.addAll(getSortVariables(sort.keys()));
      default -> {}
    }
    getExpressions(node).forEach(expression -> Expressions.collectVariables(expression, variables));
    return variables;
  }

  /** Returns the variables of enclosing queries that {@code plan} reads. */
  public static Set<Variable> getFreeVariables(PlanNode plan) {
    Set<Variable> variables = getReferencedVariables(plan);
    plan.getInputs().forEach(input -> input.getOutputs().forEach(variables::remove));
    if (plan instanceof PlanNode.Join join) {
      variables.addAll(getFreeVariables(join.left()));
      // A lateral input reads the outputs of the left one.
      Set<Variable> rightVariables = getFreeVariables(join.right());
      join.left().getOutputs().forEach(rightVariables::remove);
      variables.addAll(rightVariables);
    } else {
      plan.getInputs().forEach(input -> variables.addAll(getFreeVariables(input)));
    }
    return variables;
  }

  /** Replaces variables in the expressions of every node of {@code plan}. */
  public static PlanNode substituteVariables(
      PlanNode plan, Map<Variable, ? extends Expression> replacements) {
    return transformBottomUp(
        plan,
        node ->
            mapExpressions(
                node, expression -> Expressions.substituteVariables(expression, replacements)));
  }

  public static List<Variable> getSortVariables(List<SortKey> keys) {
    return keys.stream().map(SortKey::variable).toList();
  }

  /** Returns the definitions of an output of a UnionAll or Expand; none for any other node. */
  public static List<Expression> getBranchValues(PlanNode node, int outputIndex) {
    return switch (node) {
      case PlanNode.UnionAll union ->
          union.inputs().stream()
              .<Expression>map(input -> input.getOutputs().get(outputIndex))
              .toList();
      case PlanNode.Expand expand ->
          expand.projections().stream().map(row -> row.get(outputIndex)).toList();
      default -> List.of();
    };
  }

  /**
   * Returns the first of {@code rows}, in the order of {@code limit}, up to its offset plus count.
   */
  public static PlanNode keepFirstRows(PlanNode.Limit limit, PlanNode rows) {
    return new PlanNode.Limit(
        limit.input() instanceof PlanNode.Sort sort ? new PlanNode.Sort(rows, sort.keys()) : rows,
        0,
        LongMath.saturatedAdd(limit.offset(), requireNonNull(limit.count())));
  }

  /** Returns whether the results of {@code aggregate} on several ranges can be merged. */
  public static boolean isMergeable(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .allMatch(
            call ->
                call.orderBy().isEmpty()
                    && switch (call.function()) {
                      case COUNT, SUM -> !call.distinct();
                      case MIN, MAX, BIT_OR, COUNTER_SUM -> true;
                      // A range without a matching row would offer NULL.
                      case ANY_VALUE -> call.filter() == null && !aggregate.keys().isEmpty();
                      default -> false;
                    });
  }
}
