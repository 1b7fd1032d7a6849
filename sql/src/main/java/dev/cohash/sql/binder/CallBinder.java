package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.type.Constants.createText;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.function.AggregateFunctions;
import dev.cohash.sql.function.AggregateSink;
import dev.cohash.sql.function.ScalarFunctions;
import dev.cohash.sql.function.SetFunction;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.ParsedExpression.Implied;
import dev.cohash.sql.syntax.ParsedExpression.NamedArgument;
import dev.cohash.sql.syntax.ParsedExpression.NumberLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Row;
import dev.cohash.sql.syntax.ParsedExpression.Star;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds a function call of any kind: scalar, aggregate, window or set-returning. */
final class CallBinder {
  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
  private static final int MAX_GROUPING_ARGUMENTS = 31;

  private final StatementContext context;
  private final Scope scope;
  private final ExpressionBinder binder;

  CallBinder(StatementContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
    this.binder = new ExpressionBinder(context, scope);
  }

  Expression bindCall(FunctionCall call) {
    String name = call.name().name();

    if (call.window() != null) {
      return new WindowBinder(context, scope).bindCall(call, call.window());
    }
    if (AggregateFunctions.isAggregate(name)) {
      return bindAggregate(call);
    }
    if (WindowBinder.isWindowFunction(name)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", name);
    }
    checkScalarSyntax(call);
    Optional<ColumnRole> role = Field.findRole(name);
    if (role.isPresent()) {
      throw Field.createRoleError(role.get());
    }
    if (SetFunction.isSetFunction(name)) {
      SetFunctionRows rows =
          scope
              .getSelectCalls(SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions")
              .setFunctionRows();
      return rows.addFunction(bindSetFunction(call, rows), false);
    }
    List<ParsedExpression> arguments = call.arguments();
    if (name.equals("nullif") && arguments.size() == 2) {
      return bindNullIf(arguments);
    } else if (name.equals("mod") && arguments.size() == 2) {
      return binder.bindExpression(new Implied(new Operation("%", arguments)));
    } else if (name.equals("random") && arguments.isEmpty()) {
      return bindRandom(call);
    } else if (name.equals("grouping")) {
      return bindGrouping(arguments);
    }
    List<Expression> values =
        binder.bindExpressions(name.equals("make_interval") ? arrangeFields(arguments) : arguments);
    FunctionInliner inliner = new FunctionInliner(context, scope);
    return inliner
        .selectFunction(call.name(), values)
        .map(function -> inliner.bindCall(function, values))
        .orElseGet(
            () ->
                ScalarFunctions.createCall(
                    name,
                    binder.tagFormattedValues(name, values),
                    context.getFunctionContext(scope)));
  }

  /**
   * Returns whether {@link #bindCall} may bind a call of {@code name} before it searches the
   * schemas.
   */
  static boolean hasSpecialBinding(String name) {
    return AggregateFunctions.isAggregate(name)
        || WindowBinder.isWindowFunction(name)
        || SetFunction.isSetFunction(name)
        || Field.findRole(name).isPresent()
        || Set.of("nullif", "mod", "overlaps", "random", "grouping", "make_interval")
            .contains(name);
  }

  private Expression bindRandom(FunctionCall call) {
    context.countRandomCall();
    if (scope.randomCalls() != null) {
      return scope.randomCalls().addCall(call);
    }
    if (scope.clause() != Clause.VALUES || scope.hasVisibleColumns()) {
      throw RandomCalls.createPositionError(scope.clause().getDescription());
    }
    return new IdentifiedRows(FromBinder.SINGLE_ROW, List.of())
        .createRandomNumber(context.getRandomSeed(call));
  }

  SetFunction bindSetFunction(FunctionCall call, SetFunctionRows rows) {
    checkScalarSyntax(call);
    List<Expression> arguments =
        new ExpressionBinder(
                context, scope.clause() == Clause.SELECT ? scope.enterClause(Clause.HAVING) : scope)
            .bindExpressions(call.arguments());
    return SetFunction.resolveCall(
        call.name().name(),
        arguments.stream().map(rows::extractSubquery).toList(),
        context.getFunctionContext());
  }

  /** Returns the arguments of an aggregate call: none for {@code count(*)}. */
  static List<ParsedExpression> getAggregateArguments(FunctionCall call) {
    if (call.arguments().isEmpty() && call.name().name().equals("count")) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "count(*) must be used to call a parameterless aggregate function");
    }
    return call.arguments().equals(List.of(new Star(List.of()))) ? List.of() : call.arguments();
  }

  private Expression bindAggregate(FunctionCall call) {
    String name = call.name().name();
    if (AggregateFunctions.isOrderedSetAggregate(name) != call.withinGroup()) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "WITHIN GROUP is %s for aggregate %s",
          call.withinGroup() ? "not allowed" : "required",
          name);
    }
    ExpressionBinder inner =
        new ExpressionBinder(context, scope.enterClause(Clause.AGGREGATE_ARGUMENT));
    List<Expression> arguments =
        name.equals("count") && call.arguments().size() == 1
            ? bindCountedValue(call, inner)
            : inner.bindExpressions(getAggregateArguments(call));
    List<SortExpression> order = inner.bindSortItems(call.orderBy());
    Expression filter = call.filter() == null ? null : inner.bindCondition(call.filter(), "FILTER");
    List<Expression> inputs = new ArrayList<>(arguments);
    order.forEach(item -> inputs.add(item.value()));
    if (call.distinct() && !arguments.containsAll(inputs)) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (filter != null) {
      inputs.add(filter);
    }
    SelectCalls calls = getAggregateOwner(inputs, "aggregate functions");
    if (name.equals("mode")) {
      if (!arguments.isEmpty() || order.size() != 1) {
        throw ScalarFunctions.createUndefinedError(name, inputs);
      }
      return addMode(calls, order.getFirst(), filter);
    }
    AggregateSink sink =
        (function, type, values) ->
            // Rounding makes a floating-point sum depend on the order of its terms.
            function == AggregateFunction.SUM && type.kind().isFloatingPoint() && !order.isEmpty()
                ? createCall(
                    type,
                    ScalarFunction.ARRAY_SUM,
                    addAggregate(
                        calls,
                        new SelectCalls.Aggregate(
                            AggregateFunction.ARRAY_AGG, values, call.distinct(), filter, order),
                        DataType.createArray(type)))
                : addAggregate(
                    calls,
                    new SelectCalls.Aggregate(
                        function,
                        values,
                        call.distinct()
                            && function != AggregateFunction.MIN
                            && function != AggregateFunction.MAX,
                        filter,
                        function == AggregateFunction.ARRAY_AGG
                            ? getArrayOrder(call, order, values)
                            : List.of()),
                    type);
    AggregateFunctions functions = new AggregateFunctions(sink, context.getCoercer());
    if (!call.withinGroup()) {
      return functions.lowerAggregate(name, arguments, call.distinct());
    }
    if (order.size() != 1) {
      throw ScalarFunctions.createUndefinedError(name, inputs);
    }
    return functions.lowerOrderedSetAggregate(
        name, arguments, order.getFirst().value(), order.getFirst().descending());
  }

  /** Binds the argument of count, which may also be a row or the whole row of a table. */
  private List<Expression> bindCountedValue(FunctionCall call, ExpressionBinder inner) {
    ParsedExpression argument = call.arguments().getFirst();
    if (argument instanceof Row row) {
      return List.of(encodeRow(inner.bindExpressions(row.fields())));
    }
    if (!(argument instanceof Star(List<String> qualifier)) || qualifier.isEmpty()) {
      return inner.bindExpressions(getAggregateArguments(call));
    }
    // A key identifies its row, and is NULL only where an outer join found none.
    List<? extends Expression> key = scope.resolveRelation(qualifier).primaryKey();
    key.forEach(context.getAccess()::checkValue);
    if (key.isEmpty()) {
      throw createUnsupportedError(
          "counting the rows of \"%s\", which has no primary key,".formatted(qualifier.getLast()),
          "Count a column that is never NULL.");
    }
    return List.of(
        call.distinct() && key.size() > 1
            ? Expressions.createCase(
                Expressions.createIsNull(key.getFirst()),
                createText(null),
                encodeRow(List.copyOf(key)))
            : key.getFirst());
  }

  private Variable addAggregate(SelectCalls calls, SelectCalls.Aggregate aggregate, DataType type) {
    return calls
        .aggregates()
        .computeIfAbsent(
            aggregate,
            _ ->
                context.createAggregateVariable(
                    aggregate.function().name().toLowerCase(Locale.ROOT), type));
  }

  private Variable addMode(SelectCalls calls, SortExpression order, @Nullable Expression filter) {
    Expression value = context.getCoercer().resolveUnknown(order.value());
    Expression filtered =
        filter == null
            ? value
            : Expressions.createCase(filter, value, Expressions.createNull(value.type()));
    return calls
        .aggregates()
        .computeIfAbsent(
            new SelectCalls.Mode(new SortExpression(filtered, order.descending(), false)),
            _ -> context.createAggregateVariable("mode", Types.removePrecision(filtered.type())));
  }

  /** Returns a text that is never NULL, and is equal for two rows only if they are not distinct. */
  private Expression encodeRow(List<Expression> fields) {
    List<Expression> parts = new ArrayList<>();
    for (Expression field : fields) {
      if (!field.type().hasIdenticalEquals()) {
        // Equal values of these types can have different texts, such as 1.0 and 1.00.
        throw createUnsupportedError(
            "counting rows with a field of type " + Types.describeType(field.type()),
            "Count the rows of a SELECT DISTINCT subquery.");
      }
      parts.add(
          createCall(
              DataType.TEXT,
              ScalarFunction.QUOTE_LITERAL,
              context.getCoercer().convertValue(field, DataType.TEXT)));
      parts.add(createText(","));
    }
    return new Call(DataType.TEXT, ScalarFunction.CONCAT, List.copyOf(parts));
  }

  /** PostgreSQL removes duplicates by sorting, and queries rely on the resulting order. */
  private static List<SortExpression> getArrayOrder(
      FunctionCall call, List<SortExpression> order, List<Expression> values) {
    return call.distinct() && order.isEmpty()
        ? List.of(new SortExpression(values.getFirst(), false, false))
        : order;
  }

  private Expression bindGrouping(List<ParsedExpression> parsedArguments) {
    if (parsedArguments.isEmpty() || parsedArguments.size() > MAX_GROUPING_ARGUMENTS) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "GROUPING must have between 1 and %d arguments",
          MAX_GROUPING_ARGUMENTS);
    }
    List<Expression> arguments = binder.bindExpressions(parsedArguments);
    return getAggregateOwner(arguments, "grouping operations")
        .groupingMasks()
        .computeIfAbsent(arguments, _ -> context.createVariable("grouping", DataType.INTEGER));
  }

  /** An aggregate belongs to the innermost query whose columns it reads. */
  private SelectCalls getAggregateOwner(List<Expression> inputs, String description) {
    Set<Variable> variables = new HashSet<>();
    inputs.forEach(input -> Expressions.collectVariables(input, variables));
    Scope owner = scope.findDefiningScope(variables);
    boolean isNested = owner.clause() == Clause.AGGREGATE_ARGUMENT || owner.computesAny(variables);
    if (isNested || owner.calls() == null || !owner.clause().allowsAggregates()) {
      throw isNested
          ? createError(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested")
          : createError(
              SqlState.GROUPING_ERROR,
              "%s are not allowed in %s",
              description,
              owner.clause().getDescription());
    }
    return owner.calls();
  }

  private Expression bindNullIf(List<ParsedExpression> arguments) {
    Expression condition = binder.bindExpression(new Implied(new Operation("=", arguments)));
    // A second binding gives a subquery in the value a plan of its own.
    Expression value = binder.bindExpression(arguments.getFirst());
    // The result has the type in which the value is compared. PostgreSQL has cross-type operators
    // for real, date and timestamp, and so does not convert those.
    if (!value.type().equals(DataType.REAL) && !value.type().kind().isTemporal()) {
      value =
          context
              .getCoercer()
              .convertValue(value, ((Call) condition).arguments().getFirst().type());
    }
    if (value.type().kind() == TypeKind.CHAR
        && context.getFunctionContext(scope).resolvesOverloads()
        && ((Call) condition).arguments().getLast().type().kind() == TypeKind.TEXT) {
      value = context.getCoercer().convertValue(value, DataType.TEXT);
    }
    if (value.type().kind() == TypeKind.VARCHAR) {
      // PostgreSQL compares it as text, which has no length limit.
      value = Expressions.createCast(value, Types.removePrecision(value.type()));
    }
    return createCall(
        value.type(), ScalarFunction.CASE, condition, Expressions.createNull(value.type()), value);
  }

  /** Returns all the arguments of make_interval by position, with 0 for the absent ones. */
  private static List<ParsedExpression> arrangeFields(List<ParsedExpression> arguments) {
    List<ParsedExpression> arranged =
        new ArrayList<>(Collections.nCopies(INTERVAL_PARAMETERS.size(), new NumberLiteral("0")));
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index) instanceof NamedArgument(String name, ParsedExpression value)
          && INTERVAL_PARAMETERS.contains(name)) {
        arranged.set(INTERVAL_PARAMETERS.indexOf(name), value);
      } else if (index < arranged.size()) {
        arranged.set(index, arguments.get(index));
      } else {
        return arguments;
      }
    }
    return arranged;
  }

  static void checkScalarSyntax(FunctionCall call) {
    if (call.distinct() || call.filter() != null || !call.orderBy().isEmpty()) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "DISTINCT, FILTER, ORDER BY or WITHIN GROUP specified, but %s is not an aggregate"
              + " function",
          call.name());
    }
  }
}
