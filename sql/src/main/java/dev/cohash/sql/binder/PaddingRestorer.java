package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Restores the trailing spaces of a query's outputs of type char without a length, and of arrays of
 * it. A plan computes such values without spaces, so that comparisons ignore them. This adds a text
 * variable beside each, from the expression that shows its padding up to the result.
 */
final class PaddingRestorer {

  /** {@code text} is an expression over the outputs of {@code plan}. */
  private record PaddedValue(PlanNode plan, Expression text) {}

  private record PaddedValues(PlanNode plan, List<Expression> texts) {}

  private final StatementContext context;

  /** The padded texts of the enclosing queries' variables. */
  private final Map<Variable, Expression> outerTexts = new HashMap<>();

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
          Types.isTrimmedChar(field.value().type())
                  && isSelected.test(fields.size())
                  && field.role() == ColumnRole.VALUE
              ? padExpression(plan, field.value())
              : Optional.empty();
      plan = padded.map(PaddedValue::plan).orElse(plan);
      fields.add(
          padded
              .map(
                  value ->
                      field.replaceValue(
                          Expressions.createCast(value.text, getPaddedType(field.value().type()))))
              .orElse(field));
    }
    return new BoundQuery(plan, fields, query.order());
  }

  /** Returns the type that holds the values of {@code type} with their padding. */
  static DataType getPaddedType(DataType type) {
    return Types.isTrimmedChar(type) ? Types.replaceScalarType(type, DataType.PADDED_CHAR) : type;
  }

  /** Returns {@code value} in the type in which expressions read it. */
  static Expression removePadding(Expression value) {
    DataType trimmedType =
        Types.replaceScalarType(value.type(), DataType.createChar(DataType.UNSPECIFIED));
    return value.type().equals(getPaddedType(trimmedType))
        ? Expressions.createCast(value, trimmedType)
        : value;
  }

  /** Converts a column of a VALUES list, whose folding into constants would remove the padding. */
  List<Expression> padListedValues(List<Expression> values) {
    if (!Types.isTrimmedChar(values.getFirst().type())) {
      return values;
    }
    // The padding of an outer variable is derived later, from the enclosing query.
    if (values.stream()
        .flatMap(value -> Expressions.getVariables(value).stream())
        .anyMatch(variable -> Types.isTrimmedChar(variable.type()))) {
      return values;
    }
    return values.stream()
        .map(value -> Expressions.createCast(padConstant(value), getPaddedType(value.type())))
        .toList();
  }

  /**
   * Returns {@code value}, which reads no column, as text with its padding if that can be derived.
   */
  Expression padConstant(Expression value) {
    return padExpression(FromBinder.SINGLE_ROW, value).map(PaddedValue::text).orElse(value);
  }

  private Optional<PaddedValue> padExpression(PlanNode input, Expression expression) {
    Set<Expression> sources = new LinkedHashSet<>();
    Coercer coercer = context.getCoercer();
    Expression _ =
        coercer.formatChars(
            expression,
            source -> {
              sources.add(source);
              return Expressions.createNull(getTextType(source));
            });
    PlanNode plan = input;
    Map<Expression, Expression> texts = new HashMap<>();
    for (Expression source : sources) {
      Optional<PaddedValue> padded =
          switch (source) {
            case Variable variable when input.getOutputs().contains(variable) ->
                padVariable(plan, variable);
            case Variable variable when outerTexts.containsKey(variable) ->
                Optional.of(new PaddedValue(plan, requireNonNull(outerTexts.get(variable))));
            case Variable _ -> throw Coercer.createPaddingError();
            case Subquery.Scalar subquery -> padSubquery(plan, subquery);
            default -> Optional.empty();
          };
      if (padded.isEmpty()) {
        return Optional.empty();
      }
      plan = padded.get().plan;
      texts.put(source, padded.get().text);
    }
    return Optional.of(
        new PaddedValue(
            plan, coercer.formatChars(expression, source -> requireNonNull(texts.get(source)))));
  }

  private Optional<PaddedValue> padVariable(PlanNode plan, Variable variable) {
    // The copies of a shared subplan must stay equal, to break their ties alike.
    if (context.isSharedDependence(plan)) {
      throw Coercer.createPaddingError();
    }
    return switch (plan) {
      case PlanNode.Project project -> padAssignment(project, variable);
      case PlanNode.UnionAll union -> padUnion(union, variable);
      case PlanNode.Expand expand -> padExpansion(expand, variable);
      case PlanNode.Aggregate aggregate -> padAggregate(aggregate, variable);
      case PlanNode.Window window when !window.input().getOutputs().contains(variable) ->
          padWindowCall(window, variable);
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
    if (inputIndex > 0) {
      inputs.set(0, padOuterVariables(inputs.getFirst(), inputs.get(inputIndex)));
    }
    return padExpression(inputs.get(inputIndex), variable)
        .map(
            padded -> {
              inputs.set(inputIndex, padded.plan);
              return new PaddedValue(plan.replaceInputs(inputs), padded.text);
            });
  }

  /** Returns {@code outer} with the texts of those outputs that {@code correlated} reads. */
  private PlanNode padOuterVariables(PlanNode outer, PlanNode correlated) {
    PlanNode plan = outer;
    for (Variable variable : Plans.getFreeVariables(correlated)) {
      if (Types.isTrimmedChar(variable.type()) && outer.getOutputs().contains(variable)) {
        Optional<PaddedValue> padded = padVariable(plan, variable);
        padded.ifPresent(value -> outerTexts.put(variable, value.text));
        plan = padded.map(PaddedValue::plan).orElse(plan);
      }
    }
    return plan;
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

  /** The copy has its own variables, because other expressions may still read {@code subquery}. */
  private Optional<PaddedValue> padSubquery(PlanNode input, Subquery.Scalar subquery) {
    PlanNode copy = context.copyPlan(subquery.plan(), new HashMap<>());
    PlanNode outer = padOuterVariables(input, copy);
    return padVariable(copy, copy.getOutputs().getFirst())
        .map(
            padded -> context.projectFields(padded.plan, List.of(new Field("padded", padded.text))))
        .map(plan -> new PaddedValue(outer, padToLength(subquery, new Subquery.Scalar(plan))));
  }

  private Optional<PaddedValue> padExpansion(PlanNode.Expand expand, Variable variable) {
    return padArguments(
            expand.input(), Plans.getBranchValues(expand, expand.outputs().indexOf(variable)))
        .map(
            padded -> {
              Variable text = createTextVariable(variable);
              List<List<Expression>> projections =
                  Streams.zip(
                          expand.projections().stream(),
                          padded.texts.stream(),
                          PaddingRestorer::appendItem)
                      .toList();
              return new PaddedValue(
                  new PlanNode.Expand(padded.plan, appendItem(expand.outputs(), text), projections),
                  text);
            });
  }

  /** As in PostgreSQL, a group key has the padding of any of its rows. */
  private Optional<PaddedValue> padAggregate(PlanNode.Aggregate aggregate, Variable variable) {
    AggregateCall call =
        aggregate.calls().stream()
            .filter(item -> item.output().equals(variable))
            .findFirst()
            .orElseGet(
                () -> AggregateCall.createCall(variable, AggregateFunction.ANY_VALUE, variable));
    return padArguments(aggregate.input(), call.arguments())
        .map(
            padded -> {
              Variable text = createTextVariable(variable);
              AggregateCall textCall =
                  new AggregateCall(
                      text,
                      call.function(),
                      encodeArguments(variable, padded.texts),
                      false,
                      call.filter(),
                      call.orderBy());
              return new PaddedValue(
                  new PlanNode.Aggregate(
                      padded.plan, aggregate.keys(), appendItem(aggregate.calls(), textCall)),
                  padToLength(variable, text));
            });
  }

  private Optional<PaddedValue> padWindowCall(PlanNode.Window window, Variable variable) {
    WindowCall call =
        window.calls().stream()
            .filter(item -> item.output().equals(variable))
            .findFirst()
            .orElseThrow();
    return padArguments(window.input(), call.arguments())
        .map(
            padded -> {
              Variable text = createTextVariable(variable);
              WindowCall textCall =
                  new WindowCall(
                      text, call.function(), encodeArguments(variable, padded.texts), call.frame());
              return new PaddedValue(
                  new PlanNode.Window(
                      padded.plan,
                      window.partitionBy(),
                      window.orderBy(),
                      window.tieBreakers(),
                      appendItem(window.calls(), textCall)),
                  padToLength(variable, text));
            });
  }

  /** Replaces each char among {@code arguments} by its padded text, and keeps the others. */
  private Optional<PaddedValues> padArguments(PlanNode input, List<Expression> arguments) {
    PlanNode plan = input;
    List<Expression> texts = new ArrayList<>();
    for (Expression argument : arguments) {
      Optional<PaddedValue> padded =
          requireNonNullElse(argument.type().elementType(), argument.type()).kind() == TypeKind.CHAR
              ? padExpression(plan, argument)
              : Optional.of(new PaddedValue(plan, argument));
      if (padded.isEmpty()) {
        return Optional.empty();
      }
      plan = padded.get().plan;
      texts.add(padded.get().text);
    }
    return Optional.of(new PaddedValues(plan, texts));
  }

  /**
   * Pads each text with U+0001 instead of spaces, so that it sorts as its trimmed value does,
   * unless {@code output} is an array.
   */
  private static List<Expression> encodeArguments(Variable output, List<Expression> arguments) {
    if (output.type().kind() == TypeKind.ARRAY) {
      return arguments;
    }
    return arguments.stream()
        .map(
            text ->
                text.type().kind().isString()
                    ? createCall(
                        DataType.TEXT,
                        ScalarFunction.RPAD,
                        createCall(DataType.TEXT, ScalarFunction.RTRIM, text),
                        createLength(text),
                        new Literal(DataType.TEXT, "\u0001"))
                    : text)
        .toList();
  }

  /** Never changes {@code value}, even if {@code text} is NULL or comes from another row. */
  private static Expression padToLength(Expression value, Expression text) {
    if (value.type().kind() == TypeKind.ARRAY) {
      return createCall(
          text.type(),
          ScalarFunction.ARRAY_PAD,
          value,
          Expressions.createCoalesce(text, new Literal(text.type(), List.of())));
    }
    Expression trimmed = Expressions.createCast(value, DataType.TEXT);
    return createCall(
        DataType.TEXT,
        ScalarFunction.RPAD,
        trimmed,
        createCall(
            DataType.INTEGER, ScalarFunction.GREATEST, createLength(trimmed), createLength(text)));
  }

  private static Expression createLength(Expression text) {
    return createCall(DataType.INTEGER, ScalarFunction.LENGTH, text);
  }

  private static <T> List<T> appendItem(List<T> items, T item) {
    return ImmutableList.<T>builder().addAll(items).add(item).build();
  }

  private Variable createTextVariable(Variable source) {
    return context.deriveVariable(source.name(), getTextType(source), List.of(source));
  }

  private static DataType getTextType(Expression source) {
    return Types.replaceScalarType(source.type(), DataType.TEXT);
  }
}
