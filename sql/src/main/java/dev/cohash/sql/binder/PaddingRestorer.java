package dev.cohash.sql.binder;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.type.Coercer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Restores the trailing spaces of a query's outputs of type char without a length. A plan computes
 * such values without spaces, so that comparisons ignore them. This adds a text variable beside
 * each, from the expression that shows its padding up to the result.
 */
final class PaddingRestorer {
  private static final DataType TRIMMED_CHAR = DataType.createChar(DataType.UNSPECIFIED);

  /** {@code text} is an expression over the outputs of {@code plan}. */
  private record PaddedValue(PlanNode plan, Expression text) {}

  private final StatementContext context;

  PaddingRestorer(StatementContext context) {
    this.context = context;
  }

  /**
   * Gives {@link DataType#PADDED_CHAR} to each such field, at an index that {@code isSelected}
   * accepts, whose padding can be derived.
   */
  BoundQuery restorePadding(BoundQuery query, IntPredicate isSelected) {
    PlanNode plan = query.plan();
    List<Field> fields = new ArrayList<>();
    for (Field field : query.fields()) {
      Optional<PaddedValue> padded =
          field.value().type().equals(TRIMMED_CHAR)
                  && isSelected.test(fields.size())
                  && field.role() == ColumnRole.VALUE
                  // The copies of a shared subplan must stay equal, to break their ties alike.
                  && !context.hasSharedDependences(plan)
              ? padExpression(plan, field.value())
              : Optional.empty();
      plan = padded.map(PaddedValue::plan).orElse(plan);
      fields.add(
          padded
              .map(
                  value ->
                      field.replaceValue(Expressions.createCast(value.text, DataType.PADDED_CHAR)))
              .orElse(field));
    }
    return new BoundQuery(plan, fields, query.order());
  }

  private Optional<PaddedValue> padExpression(PlanNode input, Expression expression) {
    Set<Expression> sources = new LinkedHashSet<>();
    Coercer coercer = context.getCoercer();
    Expression _ =
        coercer.formatValue(
            expression,
            source -> {
              sources.add(source);
              return Expressions.createNull(DataType.TEXT);
            });
    PlanNode plan = input;
    Map<Expression, Expression> texts = new HashMap<>();
    for (Expression source : sources) {
      Optional<PaddedValue> padded =
          source instanceof Variable variable && plan.getOutputs().contains(variable)
              ? padVariable(plan, variable)
              : Optional.empty();
      if (padded.isEmpty()) {
        return Optional.empty();
      }
      plan = padded.get().plan;
      texts.put(source, padded.get().text);
    }
    return Optional.of(
        new PaddedValue(
            plan, coercer.formatValue(expression, source -> requireNonNull(texts.get(source)))));
  }

  private Optional<PaddedValue> padVariable(PlanNode plan, Variable variable) {
    return switch (plan) {
      case PlanNode.Project project -> padAssignment(project, variable);
      case PlanNode.UnionAll union -> padUnion(union, variable);
      case PlanNode.Filter _,
          PlanNode.Join _,
          PlanNode.Limit _,
          PlanNode.Sort _,
          PlanNode.Window _ ->
          padInput(plan, variable);
      default -> Optional.empty();
    };
  }

  private Optional<PaddedValue> padInput(PlanNode plan, Variable variable) {
    List<PlanNode> inputs = new ArrayList<>(plan.getInputs());
    int inputIndex = inputs.getFirst().getOutputs().contains(variable) ? 0 : inputs.size() - 1;
    return padExpression(inputs.get(inputIndex), variable)
        .map(
            padded -> {
              inputs.set(inputIndex, padded.plan);
              return new PaddedValue(plan.replaceInputs(inputs), padded.text);
            });
  }

  private Optional<PaddedValue> padAssignment(PlanNode.Project project, Variable variable) {
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    Expression source = assignments.get(project.getOutputs().indexOf(variable)).expression();
    return padExpression(project.input(), source)
        .map(
            padded -> {
              Variable text = createTextVariable(variable);
              assignments.add(new Assignment(text, padded.text));
              return new PaddedValue(new PlanNode.Project(padded.plan, assignments), text);
            });
  }

  private Optional<PaddedValue> padUnion(PlanNode.UnionAll union, Variable variable) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Optional<PaddedValue> padded =
          padVariable(input, input.getOutputs().get(union.outputs().indexOf(variable)));
      if (padded.isEmpty()) {
        return Optional.empty();
      }
      List<Field> fields = new ArrayList<>(Field.fromVariables(input.getOutputs()));
      fields.add(new Field(variable.name(), padded.get().text));
      inputs.add(context.projectFields(padded.get().plan, fields));
    }
    List<Variable> outputs = new ArrayList<>(union.outputs());
    outputs.add(createTextVariable(variable));
    return Optional.of(new PaddedValue(new PlanNode.UnionAll(inputs, outputs), outputs.getLast()));
  }

  private Variable createTextVariable(Variable source) {
    return context.deriveVariable(source.name(), DataType.TEXT, List.of(source));
  }
}
