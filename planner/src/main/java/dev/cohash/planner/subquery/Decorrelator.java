package dev.cohash.planner.subquery;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Removes the references to one outer plan from any inner plan, after Neumann and Kemper's
 * "Unnesting Arbitrary Queries". An outer variable is bound to the inner expression that a filter
 * equates it with. Failing that, the inner rows are joined with the <i>domain</i>: the distinct
 * values of the outer variables.
 */
final class Decorrelator {
  private final PlanNode outerPlan;
  private final Set<Variable> outerVariables;
  private final PlannerContext context;

  Decorrelator(PlanNode outerPlan, Set<Variable> outerVariables, PlannerContext context) {
    this.outerPlan = outerPlan;
    this.outerVariables = outerVariables;
    this.context = context;
  }

  Decorrelated decorrelateNode(PlanNode node) {
    if (Collections.disjoint(Plans.getFreeVariables(node), outerVariables)) {
      return new Decorrelated(node, Map.of(), List.of());
    }
    return switch (node) {
      case PlanNode.Filter filter ->
          applyFilter(decorrelateNode(filter.input()), filter.predicate());
      case PlanNode.Project project -> decorrelateProject(project);
      case PlanNode.Join join -> decorrelateJoin(join);
      case PlanNode.Aggregate aggregate -> decorrelateAggregate(aggregate);
      case PlanNode.Expand expand -> decorrelateExpand(expand);
      case PlanNode.Window window -> {
        Decorrelated input = bindInput(window);
        List<WindowCall> calls = bindExpressions(window, input).calls();
        yield input.replacePlan(
            new PlanNode.Window(
                input.plan(),
                input.prependBindings(window.partitionBy()),
                window.orderBy(),
                window.tieBreakers(),
                calls));
      }
      case PlanNode.Sort sort -> {
        Decorrelated input = decorrelateNode(sort.input());
        yield new Decorrelated(input.plan(), input.bindings(), sort.keys());
      }
      case PlanNode.Limit limit -> decorrelateLimit(limit);
      case PlanNode.UnionAll union -> decorrelateUnion(union);
      default -> throw new IllegalArgumentException("node cannot be correlated: " + node);
    };
  }

  /**
   * Returns one row per outer row that has input rows, for an aggregate without keys. Adds to
   * {@code values} how to compute its counts after a left join, which must be 0 and not NULL.
   */
  Decorrelated groupByBindings(PlanNode.Aggregate aggregate, Map<Variable, Expression> values) {
    Decorrelated input = bindInput(aggregate);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : bindExpressions(aggregate, input).calls()) {
      if (call.function() == AggregateFunction.COUNT) {
        Variable count = context.copyVariable(call.output());
        values.put(call.output(), Expressions.createCoalesce(count, createBigint(0)));
        calls.add(call.replaceOutput(count));
      } else {
        calls.add(call);
      }
    }
    return input.aggregateRows(List.of(), calls);
  }

  private Decorrelated applyFilter(Decorrelated input, Expression predicate) {
    Map<Variable, Variable> bindings = new LinkedHashMap<>(input.bindings());
    List<Assignment> assignments = new ArrayList<>();
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    conjuncts.replaceAll(conjunct -> bindEquality(conjunct, input.plan(), bindings, assignments));
    Decorrelated bound =
        new Decorrelated(
            Plans.appendAssignments(input.plan(), assignments), bindings, input.order());
    Expression remaining = createAnd(conjuncts);
    if (!isBound(bound, Expressions.getVariables(predicate))) {
      // The domain has all outer variables, so that an equality on a partition key joins it
      // locally.
      bound = joinDomain(input);
      remaining = predicate;
    }
    return bound.replacePlan(Plans.createFilter(bound.plan(), bound.bindExpression(remaining)));
  }

  /**
   * Binds the unbound outer variable of {@code outer = inner}; returns what remains to be tested.
   */
  private Expression bindEquality(
      Expression conjunct,
      PlanNode input,
      Map<Variable, Variable> bindings,
      List<Assignment> assignments) {
    List<Expression> operands =
        Joins.getEqualityOperands(conjunct, outerVariables, Set.copyOf(input.getOutputs()));
    if (operands.isEmpty()
        || !(operands.getFirst() instanceof Variable outer)
        || bindings.containsKey(outer)) {
      return conjunct;
    }
    Expression inner = operands.getLast();
    if (!CommonTypes.isSameRepresentation(inner.type(), outer.type())
        && !inner.type().kind().isInteger()) {
      if (!CommonTypes.isLosslessCast(inner.type(), outer.type())) {
        return conjunct;
      }
      inner = Expressions.createCast(inner, outer.type());
    }
    Variable binding;
    if (inner instanceof Variable variable) {
      binding = variable;
    } else {
      binding = context.createVariable(outer.name(), inner.type());
      assignments.add(new Assignment(binding, inner));
    }
    bindings.put(outer, binding);
    return ((Call) conjunct).function() == ScalarFunction.EQUAL
        ? Expressions.createIsNotNull(binding)
        : createAnd();
  }

  private Decorrelated decorrelateProject(PlanNode.Project project) {
    Decorrelated input = bindInput(project);
    Set<Assignment> assignments =
        new LinkedHashSet<>(bindExpressions(project, input).assignments());
    assignments.addAll(
        Plans.createIdentityAssignments(
            input.prependBindings(Plans.getSortVariables(input.order()))));
    return input.replacePlan(new PlanNode.Project(input.plan(), List.copyOf(assignments)));
  }

  private Decorrelated decorrelateJoin(PlanNode.Join join) {
    Decorrelated left = decorrelateNode(join.left());
    Decorrelated right = decorrelateNode(join.right());
    if (join.type() == JoinType.INNER) {
      Map<Variable, Variable> bindings = new LinkedHashMap<>(right.bindings());
      bindings.putAll(left.bindings());
      Decorrelated shared =
          new Decorrelated(
              right.plan(),
              Maps.filterKeys(right.bindings(), left.bindings()::containsKey),
              List.of());
      PlanNode joined =
          Joins.createUnkeyedJoin(
              JoinType.INNER, left.plan(), right.plan(), shared.matchBindings(left.bindings()));
      return applyFilter(new Decorrelated(joined, bindings, List.of()), join.condition());
    }
    left =
        bindVariables(
            left, Sets.union(right.bindings().keySet(), Plans.getReferencedVariables(join)));
    if (join.type() == JoinType.FULL) {
      right = bindVariables(right, left.bindings().keySet());
      left = bindVariables(left, right.bindings().keySet());
    }
    List<Expression> condition = new ArrayList<>(right.matchBindings(left.bindings()));
    condition.add(left.bindExpression(join.condition()));
    PlanNode joined = Joins.createUnkeyedJoin(join.type(), left.plan(), right.plan(), condition);
    return join.type() == JoinType.FULL
        ? coalesceBindings(joined, left, right)
        : new Decorrelated(joined, left.bindings(), List.of());
  }

  private Decorrelated coalesceBindings(PlanNode joined, Decorrelated left, Decorrelated right) {
    Map<Variable, Variable> bindings = new LinkedHashMap<>();
    List<Assignment> assignments = new ArrayList<>();
    left.bindings()
        .forEach(
            (outer, binding) -> {
              Expression value =
                  Expressions.createCoalesce(
                      binding, right.bindings().getOrDefault(outer, binding));
              Variable output = context.createVariable(outer.name(), value.type());
              assignments.add(new Assignment(output, value));
              bindings.put(outer, output);
            });
    return new Decorrelated(Plans.appendAssignments(joined, assignments), bindings, List.of());
  }

  private Decorrelated decorrelateAggregate(PlanNode.Aggregate aggregate) {
    if (!aggregate.keys().isEmpty()) {
      Decorrelated input = bindInput(aggregate);
      return input.aggregateRows(aggregate.keys(), bindExpressions(aggregate, input).calls());
    }
    Map<Variable, Expression> counts = new LinkedHashMap<>();
    Decorrelated groups = groupByBindings(aggregate, counts);
    Decorrelated domain = createDomain();
    PlanNode joined =
        Joins.createUnkeyedJoin(
            JoinType.LEFT, domain.plan(), groups.plan(), groups.matchBindings(domain.bindings()));
    return domain.replacePlan(
        Plans.appendAssignments(
            joined,
            Rewrites.createAssignments(
                List.copyOf(counts.keySet()), List.copyOf(counts.values()))));
  }

  private Decorrelated decorrelateExpand(PlanNode.Expand expand) {
    Decorrelated input = bindInput(expand);
    Map<Variable, Variable> bindings = new LinkedHashMap<>(input.bindings());
    bindings.replaceAll((_, binding) -> context.copyVariable(binding));
    List<List<Expression>> projections =
        bindExpressions(expand, input).projections().stream()
            .map(row -> Stream.concat(row.stream(), input.bindings().values().stream()).toList())
            .toList();
    List<Variable> outputs =
        Stream.concat(expand.outputs().stream(), bindings.values().stream()).toList();
    return new Decorrelated(
        new PlanNode.Expand(input.plan(), outputs, projections), bindings, List.of());
  }

  private Decorrelated decorrelateLimit(PlanNode.Limit limit) {
    Decorrelated input = decorrelateNode(limit.input());
    Variable rowNumber = context.createVariable("row_number", DataType.BIGINT);
    PlanNode numbered =
        new PlanNode.Window(
            input.plan(),
            input.prependBindings(List.of()),
            input.order(),
            List.of(WindowCall.createRankingCall(rowNumber, WindowCall.Function.ROW_NUMBER)));
    List<Expression> conjuncts = new ArrayList<>();
    if (limit.count() != null) {
      // An equality proves that at most one row remains.
      conjuncts.add(
          createComparison(
              limit.count() == 1 ? ScalarFunction.EQUAL : ScalarFunction.LESS_OR_EQUAL,
              rowNumber,
              createBigint(LongMath.saturatedAdd(limit.offset(), limit.count()))));
    }
    if (limit.offset() > 0) {
      conjuncts.add(
          createComparison(ScalarFunction.GREATER, rowNumber, createBigint(limit.offset())));
    }
    return input.replacePlan(Plans.createFilter(numbered, createAnd(conjuncts)));
  }

  private Decorrelated decorrelateUnion(PlanNode.UnionAll union) {
    Map<Variable, Variable> bindings = new LinkedHashMap<>();
    for (Variable outer : outerVariables) {
      DataType type = outer.type().kind().isInteger() ? DataType.BIGINT : outer.type();
      bindings.put(outer, context.createVariable(outer.name(), type));
    }
    List<PlanNode> branches = new ArrayList<>();
    for (PlanNode branch : union.inputs()) {
      Decorrelated input = bindVariables(decorrelateNode(branch), outerVariables);
      List<Assignment> assignments =
          Lists.newArrayList(Plans.createIdentityAssignments(branch.getOutputs()));
      bindings.forEach(
          (outer, output) ->
              assignments.add(
                  new Assignment(
                      context.copyVariable(output),
                      Expressions.coerceTo(
                          input.bindings().getOrDefault(outer, outer), output.type()))));
      branches.add(new PlanNode.Project(input.plan(), assignments));
    }
    List<Variable> outputs =
        Stream.concat(union.outputs().stream(), bindings.values().stream()).toList();
    return new Decorrelated(new PlanNode.UnionAll(branches, outputs), bindings, List.of());
  }

  /** Decorrelates the only input of {@code node}, and binds the outer variables that it reads. */
  private Decorrelated bindInput(PlanNode node) {
    return bindVariables(
        decorrelateNode(node.getInputs().getFirst()), Plans.getReferencedVariables(node));
  }

  @SuppressWarnings("unchecked") // mapExpressions returns a node of the class that it is given.
  private static <N extends PlanNode> N bindExpressions(N node, Decorrelated input) {
    return (N) Plans.mapExpressions(node, input::bindExpression);
  }

  private Decorrelated bindVariables(Decorrelated input, Set<Variable> variables) {
    return isBound(input, variables) ? input : joinDomain(input);
  }

  private boolean isBound(Decorrelated input, Set<Variable> variables) {
    return input.bindings().keySet().containsAll(Sets.intersection(variables, outerVariables));
  }

  private Decorrelated joinDomain(Decorrelated input) {
    Decorrelated domain = createDomain();
    return new Decorrelated(
        Joins.createUnkeyedJoin(
            JoinType.INNER, input.plan(), domain.plan(), input.matchBindings(domain.bindings())),
        domain.bindings(),
        input.order());
  }

  private Decorrelated createDomain() {
    PlanCopy copy = new PlanCopy(outerPlan, context);
    return new Decorrelated(
        new PlanNode.Aggregate(copy.getPlan(), copy.getVariables(outerVariables), List.of()),
        Maps.toMap(outerVariables, copy::getVariable),
        List.of());
  }
}
