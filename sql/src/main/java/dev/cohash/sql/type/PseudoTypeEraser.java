package dev.cohash.sql.type;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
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
    PlanNode node =
        Plans.mapVariables(
            Plans.mapExpressions(original, PseudoTypeEraser::eraseExpression),
            PseudoTypeEraser::eraseVariable);
    return node instanceof PlanNode.Values(List<Variable> outputs, Batch rows)
        ? new PlanNode.Values(
            outputs,
            new Batch(
                outputs.stream().map(Variable::type).toList(), rows.columns(), rows.rowCount()))
        : node;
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
    if (type.elementType() != null && !type.equals(DataType.INT2VECTOR)) {
      return DataType.createArray(eraseType(type.elementType()));
    }
    return PseudoTypes.isPseudoType(type) ? Types.removeModifiers(type) : type;
  }
}
