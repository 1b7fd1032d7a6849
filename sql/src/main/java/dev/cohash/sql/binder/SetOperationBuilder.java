package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.collect.Lists;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.ParsedQuery.SetOperator;
import dev.cohash.sql.type.Coercer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Builds UNION from a concatenation, and INTERSECT and EXCEPT from a semi-join or anti-join. */
final class SetOperationBuilder {
  private final StatementContext context;
  private final SetOperator operator;
  private final boolean all;

  SetOperationBuilder(StatementContext context, ParsedQuery.SetOperation operation) {
    this.context = context;
    this.operator = operation.operator();
    this.all = operation.all();
  }

  /**
   * Binds {@code operands} in order. A parameter that one selects gets its type before the next is
   * bound.
   */
  List<BoundQuery> bindOperands(
      List<ParsedQuery> operands, Function<ParsedQuery, BoundQuery> binder) {
    List<BoundQuery> boundOperands = new ArrayList<>();
    Map<Integer, List<Expression>> valuesByColumn = new HashMap<>();
    for (ParsedQuery operand : operands) {
      BoundQuery query = binder.apply(operand);
      boundOperands.add(query);
      if (context.getParameters().isInferringTypes()) {
        for (int index = 0; index < query.fields().size(); index++) {
          List<Expression> values = valuesByColumn.computeIfAbsent(index, _ -> new ArrayList<>());
          values.add(query.fields().get(index).value());
          inferCommonType(values);
        }
      }
    }
    return boundOperands;
  }

  /**
   * Once one of {@code values} has a type, which only the first and the last can, types the
   * parameters among them and replaces all by one value of their common type.
   */
  private void inferCommonType(List<Expression> values) {
    if (values.size() == 1
        || (Coercer.isUnknown(values.getFirst()) && Coercer.isUnknown(values.getLast()))) {
      return;
    }
    DataType type =
        context.getCoercer().unifyTypesPairwise(operator.name(), values).getFirst().type();
    values.clear();
    values.add(Expressions.createNull(type));
  }

  BoundQuery buildQuery(List<BoundQuery> operands) {
    List<PlanNode> inputs = projectOperands(operands);
    if (operator != SetOperator.UNION) {
      return joinInputs(inputs.getFirst(), inputs.getLast());
    }
    List<List<Variable>> inputOutputs = inputs.stream().map(PlanNode::getOutputs).toList();
    List<Variable> outputs = new ArrayList<>();
    for (Variable first : inputOutputs.getFirst()) {
      int index = outputs.size();
      outputs.add(
          context.deriveVariable(
              first.name(), first.type(), Lists.transform(inputOutputs, list -> list.get(index))));
    }
    return new BoundQuery(
        removeDuplicates(new PlanNode.UnionAll(inputs, List.copyOf(outputs))),
        Field.fromVariables(outputs));
  }

  /** Converts the columns of every operand to their common types. */
  private List<PlanNode> projectOperands(List<BoundQuery> operands) {
    List<Field> firstFields = operands.getFirst().fields();
    if (operands.stream().anyMatch(operand -> operand.fields().size() != firstFields.size())) {
      throw createError(
          SqlState.SYNTAX_ERROR, "each %s query must have the same number of columns", operator);
    }
    List<List<Expression>> columns =
        IntStream.range(0, firstFields.size())
            .mapToObj(
                index ->
                    context
                        .getCoercer()
                        .unifyTypesPairwise(
                            operator.name(),
                            Lists.transform(
                                operands, item -> item.fields().get(index).getPlainValue())))
            .toList();
    List<PlanNode> inputs = new ArrayList<>();
    for (BoundQuery operand : operands) {
      List<Field> fields = new ArrayList<>();
      for (Field field : firstFields) {
        fields.add(field.replaceValue(columns.get(fields.size()).get(inputs.size())));
      }
      inputs.add(context.projectFields(operand.plan(), fields));
    }
    return List.copyOf(inputs);
  }

  /** With ALL, the n-th copy of a row on the left is matched with the n-th copy on the right. */
  private BoundQuery joinInputs(PlanNode left, PlanNode right) {
    PlanNode probe = all ? numberCopies(left) : removeDuplicates(left);
    PlanNode build = all ? numberCopies(right) : right;
    Expression condition = createRowMatch(probe.getOutputs(), build.getOutputs());
    return new BoundQuery(
        new PlanNode.Join(
            operator == SetOperator.INTERSECT ? JoinType.SEMI : JoinType.ANTI,
            probe,
            build,
            List.of(),
            condition),
        Field.fromVariables(left.getOutputs()));
  }

  /** Returns {@code (left) IS NOT DISTINCT FROM (right)}. */
  static Expression createRowMatch(List<Variable> left, List<? extends Expression> right) {
    return Expressions.createAnd(
        IntStream.range(0, left.size())
            .mapToObj(
                index ->
                    createCall(
                        DataType.BOOLEAN,
                        ScalarFunction.IS_NOT_DISTINCT,
                        left.get(index),
                        right.get(index)))
            .toList());
  }

  private PlanNode numberCopies(PlanNode input) {
    return WindowBinder.numberRows(
        input, input.getOutputs(), List.of(), context.createVariable("copy", DataType.BIGINT));
  }

  private PlanNode removeDuplicates(PlanNode input) {
    return all ? input : new PlanNode.Aggregate(input, input.getOutputs(), List.of());
  }
}
