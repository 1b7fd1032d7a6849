package dev.cohash.sql.type;

import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.Subquery;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.List;

/** Replaces each of the {@link PseudoTypes} in a finished plan by the engine type that it marks. */
public final class PseudoTypeEraser {
  private PseudoTypeEraser() {}

  public static PlanNode erasePlan(PlanNode plan) {
    return Plans.transformBottomUp(plan, PseudoTypeEraser::eraseNode);
  }

  private static PlanNode eraseNode(PlanNode original) {
    PlanNode node = Plans.mapExpressions(original, PseudoTypeEraser::eraseExpression);
    return switch (node) {
      case PlanNode.Values(List<Variable> variables, Batch rows) -> {
        List<Variable> outputs = eraseVariables(variables);
        yield new PlanNode.Values(
            outputs,
            new Batch(
                outputs.stream().map(Variable::type).toList(), rows.columns(), rows.rowCount()));
      }
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream()
                  .map(item -> new Assignment(eraseVariable(item.output()), item.expression()))
                  .toList());
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              aggregate.input(),
              eraseVariables(aggregate.keys()),
              aggregate.calls().stream()
                  .map(
                      call ->
                          new AggregateCall(
                              eraseVariable(call.output()),
                              call.function(),
                              call.arguments(),
                              call.distinct(),
                              call.filter(),
                              eraseKeys(call.orderBy())))
                  .toList());
      case PlanNode.Expand expand ->
          new PlanNode.Expand(
              expand.input(), eraseVariables(expand.outputs()), expand.projections());
      case PlanNode.Window window ->
          new PlanNode.Window(
              window.input(),
              eraseVariables(window.partitionBy()),
              eraseKeys(window.orderBy()),
              window.calls().stream()
                  .map(
                      call ->
                          new WindowCall(
                              eraseVariable(call.output()),
                              call.function(),
                              call.arguments(),
                              call.frame()))
                  .toList());
      case PlanNode.Sort sort -> new PlanNode.Sort(sort.input(), eraseKeys(sort.keys()));
      case PlanNode.UnionAll union ->
          new PlanNode.UnionAll(union.inputs(), eraseVariables(union.outputs()));
      default -> node;
    };
  }

  private static List<SortKey> eraseKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(eraseVariable(key.variable()), key.descending(), key.nullsFirst()))
        .toList();
  }

  private static List<Variable> eraseVariables(List<Variable> variables) {
    return variables.stream().map(PseudoTypeEraser::eraseVariable).toList();
  }

  private static Expression eraseExpression(Expression expression) {
    return Expressions.transformBottomUp(
        expression,
        operand ->
            switch (operand) {
              case Variable variable -> eraseVariable(variable);
              case Literal literal -> new Literal(eraseType(literal.type()), literal.value());
              case Call call -> new Call(eraseType(call.type()), call.function(), call.arguments());
              case Subquery subquery -> subquery.replacePlan(erasePlan(subquery.plan()));
            });
  }

  private static Variable eraseVariable(Variable variable) {
    return new Variable(variable.id(), variable.name(), eraseType(variable.type()));
  }

  private static DataType eraseType(DataType type) {
    if (type.elementType() != null) {
      return DataType.createArray(eraseType(type.elementType()));
    }
    return PseudoTypes.isPseudoType(type) ? Types.removeModifiers(type) : type;
  }
}
