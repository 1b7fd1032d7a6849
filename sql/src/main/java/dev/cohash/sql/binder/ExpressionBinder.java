package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.type.Constants.createInteger;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.function.ArrayFunctions;
import dev.cohash.sql.function.Operators;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ArrayComparison;
import dev.cohash.sql.syntax.ParsedExpression.ArrayConstructor;
import dev.cohash.sql.syntax.ParsedExpression.ArraySubquery;
import dev.cohash.sql.syntax.ParsedExpression.BooleanLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Case;
import dev.cohash.sql.syntax.ParsedExpression.Cast;
import dev.cohash.sql.syntax.ParsedExpression.ColumnReference;
import dev.cohash.sql.syntax.ParsedExpression.DefaultValue;
import dev.cohash.sql.syntax.ParsedExpression.Exists;
import dev.cohash.sql.syntax.ParsedExpression.FieldSelection;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.ParsedExpression.Implied;
import dev.cohash.sql.syntax.ParsedExpression.NamedArgument;
import dev.cohash.sql.syntax.ParsedExpression.NumberLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Parameter;
import dev.cohash.sql.syntax.ParsedExpression.Predicate;
import dev.cohash.sql.syntax.ParsedExpression.Row;
import dev.cohash.sql.syntax.ParsedExpression.ScalarSubquery;
import dev.cohash.sql.syntax.ParsedExpression.Slice;
import dev.cohash.sql.syntax.ParsedExpression.Star;
import dev.cohash.sql.syntax.ParsedExpression.SubqueryComparison;
import dev.cohash.sql.syntax.ParsedExpression.Subscript;
import dev.cohash.sql.syntax.ParsedExpression.UntypedLiteral;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.SortItem;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds value expressions in one scope. */
final class ExpressionBinder {

  private final StatementContext context;
  private final Coercer coercer;
  private final Scope scope;

  ExpressionBinder(StatementContext context, Scope scope) {
    this.context = context;
    this.coercer = context.getCoercer();
    this.scope = scope;
  }

  /** Binds {@code expression}; a literal or parameter may be left with the unknown type. */
  Expression bindExpression(ParsedExpression expression) {
    context.countExpression();
    GroupingKeyTags keyTags = findKeyTags();
    ParsedExpression node =
        keyTags == null ? expression : PredicateExpansion.expandPredicate(expression);
    Expression value = context.bindNested(() -> bindNode(node));
    return keyTags == null ? value : keyTags.tagPossibleKey(node, value);
  }

  /** Returns the {@code arguments} of the built-in function {@code name}, tagged if necessary. */
  List<Expression> tagFormattedValues(String name, List<Expression> arguments) {
    return findKeyTags() == null ? arguments : GroupingKeyTags.tagFormattedValues(name, arguments);
  }

  /** Returns the {@code operands} of the operator {@code symbol}, tagged if necessary. */
  List<Expression> tagOperands(String symbol, List<Expression> operands) {
    return findKeyTags() == null || operands.size() != 2
        ? operands
        : List.of(
            GroupingKeyTags.tagCrossTypeOperand(symbol, operands.getFirst(), operands.getLast()),
            GroupingKeyTags.tagCrossTypeOperand(symbol, operands.getLast(), operands.getFirst()));
  }

  /**
   * Returns whether PostgreSQL gives an item of an IN list the list's common type: if it reads no
   * column of this query, as an outer column or {@code count(*)} does. {@code item} is the result
   * of binding {@code parsed}.
   */
  boolean isListConstant(ParsedExpression parsed, Expression item) {
    Set<Variable> variables = Expressions.getVariables(item);
    return variables.isEmpty()
        || Coercer.isUnknown(item)
        || (context.getFunctionContext(scope).resolvesOverloads()
            && (hasOnlyLiterals(parsed) || variables.stream().allMatch(scope::isOuterVariable)));
  }

  private static boolean hasOnlyLiterals(ParsedExpression expression) {
    return switch (expression) {
      case NumberLiteral _, UntypedLiteral _, Star _ -> true;
      case Cast cast -> hasOnlyLiterals(cast.operand());
      case Operation operation ->
          operation.operands().stream().allMatch(ExpressionBinder::hasOnlyLiterals);
      case FunctionCall call ->
          call.filter() == null
              && call.orderBy().isEmpty()
              && call.arguments().stream().allMatch(ExpressionBinder::hasOnlyLiterals);
      default -> false;
    };
  }

  Operators getOperators() {
    return new Operators(context.getFunctionContext(scope));
  }

  private @Nullable GroupingKeyTags findKeyTags() {
    SelectCalls calls = scope.calls();
    return calls == null
            || !calls.hasGroupingSets()
            || scope.clause() == Clause.WHERE
            || (scope.view() != null && !scope.view().resolvesOverloads())
        ? null
        : calls.keyTags();
  }

  List<Expression> bindExpressions(List<ParsedExpression> expressions) {
    List<Expression> bound = new ArrayList<>(expressions.size());
    for (ParsedExpression expression : expressions) {
      bound.add(bindExpression(expression));
    }
    return List.copyOf(bound);
  }

  /** Binds the boolean argument of {@code construct}: TRUE if there is none. */
  Expression bindCondition(@Nullable ParsedExpression condition, String construct) {
    return condition == null
        ? Literal.TRUE
        : coercer.convertArgument(bindExpression(condition), DataType.BOOLEAN, construct);
  }

  List<SortExpression> bindSortItems(List<SortItem> items) {
    return items.stream()
        .map(
            item ->
                SortExpression.fromItem(
                    item, coercer.resolveUnknown(bindExpression(item.expression()))))
        .toList();
  }

  /**
   * Two grouping keys stay distinct even if their parameters have equal values, so under grouping
   * sets a value carries its number, in a condition that the planner folds. Type inference omits
   * it, since the first use of a parameter is not yet a literal.
   */
  private Expression bindParameter(int number) {
    if (scope.clause() == Clause.FUNCTION && number > 0) {
      return scope.namespace().fields().get(number - 1).value();
    }
    Expression value = context.getParameters().getParameter(number);
    SelectCalls calls = scope.calls();
    if (calls == null
        || !calls.hasGroupingSets()
        || scope.clause() == Clause.WHERE
        || context.getParameters().isInferringTypes()) {
      return value;
    }
    return GroupingKeyTags.addTag(value, number);
  }

  private Expression bindNode(ParsedExpression expression) {
    return switch (expression) {
      case ColumnReference column ->
          context.getAccess().checkValue(scope.resolveColumn(column.names()));
      case NumberLiteral number -> parseNumber(number.text());
      case UntypedLiteral literal -> new Literal(PseudoTypes.UNKNOWN, literal.text());
      case BooleanLiteral literal -> new Literal(DataType.BOOLEAN, literal.value());
      case Parameter parameter -> bindParameter(parameter.number());
      case Cast cast -> bindCast(cast);
      case Implied implied -> bindNode(implied.expression());
      case Operation operation -> createPredicateBinder().bindOperation(operation);
      case Predicate predicate -> createPredicateBinder().bindPredicate(predicate);
      case ArrayComparison comparison ->
          checkLowered(createPredicateBinder().bindArrayComparison(comparison));
      case SubqueryComparison comparison ->
          createPredicateBinder().bindSubqueryComparison(comparison, bindQuery(comparison.query()));
      case ScalarSubquery subquery -> {
        BoundQuery query = bindSingleColumnQuery(subquery.query());
        yield new Subquery.Scalar(context.projectFields(query.plan(), query.fields()));
      }
      case Exists exists -> bindExists(exists.query());
      case ArraySubquery subquery -> collectArray(bindSingleColumnQuery(subquery.query()));
      case ArrayConstructor array -> bindArray(array.elements());
      case Subscript subscript ->
          ArrayFunctions.createSubscript(
              bindExpression(subscript.array()), bindIndex(subscript.index()));
      case Slice slice ->
          ArrayFunctions.createSlice(
              bindExpression(slice.array()), bindIndex(slice.lower()), bindIndex(slice.upper()));
      case FieldSelection selection -> bindFieldSelection(selection);
      case Case parsedCase -> bindCase(parsedCase);
      case FunctionCall call -> checkLowered(new CallBinder(context, scope).bindCall(call));
      case Star _, Row _ ->
          throw createUnsupportedError("a row value outside a comparison", "List the columns.");
      case NamedArgument argument ->
          throw createUnsupportedError(
              "the named argument \"" + argument.name() + "\"", "Pass the arguments by position.");
      case DefaultValue _ ->
          throw createError(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
    };
  }

  /**
   * Lowering may use an argument several times. Nested calls then grow exponentially, and a
   * repeated subquery would define its variables twice.
   */
  Expression checkLowered(Expression lowered) {
    Set<Expression> subqueries = Sets.newIdentityHashSet();
    if (Expressions.containsMatch(
        lowered,
        operand -> {
          context.countExpression();
          return operand instanceof Subquery && !subqueries.add(operand);
        })) {
      throw createUnsupportedError(
          "a subquery as an argument of this function or array comparison",
          "Move the subquery to the FROM clause.");
    }
    return lowered;
  }

  private Expression bindIndex(ParsedExpression index) {
    return coercer.convertArgument(bindExpression(index), DataType.INTEGER, "a subscript");
  }

  private PredicateBinder createPredicateBinder() {
    return new PredicateBinder(context, this);
  }

  private static Literal parseNumber(String text) {
    Long integer = Longs.tryParse(text);
    if (integer != null) {
      return new Literal(
          integer == integer.intValue() ? DataType.INTEGER : DataType.BIGINT, integer);
    }
    return Constants.createLiteral(
        DataType.NUMERIC, TextFormat.parseValue(DataType.NUMERIC, text, ZoneOffset.UTC));
  }

  private Expression bindCast(Cast cast) {
    DataType type = Types.resolveType(cast.type());
    if (cast.operand() instanceof ArrayConstructor array && type.kind() == TypeKind.ARRAY) {
      DataType elementType = Types.getElementType(type);
      return ArrayFunctions.createArray(
          elementType,
          bindExpressions(array.elements()).stream()
              .map(element -> coercer.castValue(element, elementType))
              .toList());
    }
    return coercer.castValue(bindExpression(cast.operand()), type);
  }

  private Expression bindArray(List<ParsedExpression> elements) {
    if (elements.isEmpty()) {
      throw createError(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    List<Expression> unified = coercer.unifyTypes("ARRAY", bindExpressions(elements));
    return ArrayFunctions.createArray(unified.getFirst().type(), unified);
  }

  private Expression bindFieldSelection(FieldSelection selection) {
    Expression row = bindExpression(selection.row());
    int index = List.of("x", "n").indexOf(selection.fieldName());
    if (!row.type().equals(PseudoTypes.ARRAY_ENTRY) || index < 0) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "column notation .%s applied to type %s, which is not a composite type",
          selection.fieldName(),
          Types.describeType(row.type()));
    }
    return Expressions.createCast(
        ArrayFunctions.createSubscript(row, createInteger(index + 1)), DataType.INTEGER);
  }

  private Expression bindCase(Case parsedCase) {
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    // Binds in the written order, since the first use of a parameter decides its type.
    for (ParsedExpression condition : parsedCase.conditions()) {
      conditions.add(bindCondition(condition, "CASE/WHEN"));
      results.add(bindExpression(parsedCase.results().get(results.size())));
    }
    results.add(bindExpression(parsedCase.results().getLast()));
    // PostgreSQL considers the ELSE result first when it chooses the type.
    Collections.rotate(results, 1);
    List<Expression> unified = coercer.unifyTypes("CASE", results);
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      arguments.add(conditions.get(index));
      arguments.add(unified.get(index + 1));
    }
    arguments.add(unified.getFirst());
    return new Call(unified.getFirst().type(), ScalarFunction.CASE, List.copyOf(arguments));
  }

  private Expression collectArray(BoundQuery query) {
    Expression element = coercer.resolveUnknown(query.fields().getFirst().getPlainValue());
    Variable array =
        context.createVariable("array", ArrayFunctions.createArrayType(element.type()));
    AggregateCall call =
        new AggregateCall(
            array, AggregateFunction.ARRAY_AGG, List.of(element), false, null, query.order());
    return createCall(
        array.type(),
        ScalarFunction.COALESCE,
        new Subquery.Scalar(new PlanNode.Aggregate(query.plan(), List.of(), List.of(call))),
        new Literal(array.type(), List.of()));
  }

  private Expression bindExists(ParsedQuery query) {
    PlanNode plan =
        context
            .bindEvaluatedOnce(() -> new QueryBinder(context).bindQuery(query, scope, true))
            .plan();
    // The select list is not evaluated, so a temporary view does not depend on its columns.
    return new Subquery.Exists(
        plan instanceof PlanNode.Project project && context.readsChangedColumn(plan)
            ? project.input()
            : plan);
  }

  private BoundQuery bindSingleColumnQuery(ParsedQuery parsed) {
    BoundQuery query = bindQuery(parsed);
    if (query.fields().size() != 1) {
      throw createError(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return query;
  }

  private BoundQuery bindQuery(ParsedQuery query) {
    return context.bindEvaluatedOnce(() -> new QueryBinder(context).bindQuery(query, scope));
  }
}
