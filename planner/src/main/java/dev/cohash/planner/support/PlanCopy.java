package dev.cohash.planner.support;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A copy of a plan without subqueries that defines new variables. Free variables are kept. */
public final class PlanCopy {
  private final PlannerContext context;
  private final Map<Variable, Variable> copies = new HashMap<>();
  private final PlanNode plan;

  public PlanCopy(PlanNode original, PlannerContext context) {
    this.context = context;
    this.plan = Plans.transformBottomUp(original, this::copyNode);
  }

  public PlanNode getPlan() {
    return plan;
  }

  /** Returns the variable of the copy that corresponds to {@code original}. */
  public Variable getVariable(Variable original) {
    return copies.getOrDefault(original, original);
  }

  public List<Variable> getVariables(Collection<Variable> originals) {
    return originals.stream().map(this::getVariable).toList();
  }

  public Expression getExpression(Expression original) {
    return Expressions.substituteVariables(original, copies);
  }

  private PlanNode copyNode(PlanNode original) {
    context.recordCopiedNode();
    PlanNode node = Plans.mapExpressions(original, this::getExpression);
    return switch (node) {
      case PlanNode.Scan scan ->
          new PlanNode.Scan(scan.tableId(), scan.columnIndexes(), defineAll(scan.outputs()));
      case PlanNode.Values values ->
          new PlanNode.Values(defineAll(values.outputs()), values.rows());
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream()
                  .map(item -> new Assignment(defineVariable(item.output()), item.expression()))
                  .toList());
      case PlanNode.Join join ->
          new PlanNode.Join(
              join.type(),
              join.left(),
              join.right(),
              join.keys().stream().map(this::copyJoinKey).toList(),
              join.condition());
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              aggregate.input(),
              getVariables(aggregate.keys()),
              aggregate.calls().stream().map(this::copyAggregateCall).toList());
      case PlanNode.Expand expand ->
          new PlanNode.Expand(expand.input(), defineAll(expand.outputs()), expand.projections());
      case PlanNode.Window window ->
          new PlanNode.Window(
              window.input(),
              getVariables(window.partitionBy()),
              copySortKeys(window.orderBy()),
              window.calls().stream().map(this::copyWindowCall).toList());
      case PlanNode.Sort sort -> new PlanNode.Sort(sort.input(), copySortKeys(sort.keys()));
      case PlanNode.UnionAll union ->
          new PlanNode.UnionAll(union.inputs(), defineAll(union.outputs()));
      default -> node;
    };
  }

  private JoinKey copyJoinKey(JoinKey key) {
    return new JoinKey(getVariable(key.left()), getVariable(key.right()), key.nullsEqual());
  }

  private AggregateCall copyAggregateCall(AggregateCall call) {
    return new AggregateCall(
        defineVariable(call.output()),
        call.function(),
        call.arguments(),
        call.distinct(),
        call.filter(),
        copySortKeys(call.orderBy()));
  }

  private WindowCall copyWindowCall(WindowCall call) {
    return new WindowCall(
        defineVariable(call.output()), call.function(), call.arguments(), call.frame());
  }

  private List<SortKey> copySortKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(getVariable(key.variable()), key.descending(), key.nullsFirst()))
        .toList();
  }

  private List<Variable> defineAll(List<Variable> originals) {
    return originals.stream().map(this::defineVariable).toList();
  }

  private Variable defineVariable(Variable original) {
    return copies.computeIfAbsent(original, context::copyVariable);
  }
}
