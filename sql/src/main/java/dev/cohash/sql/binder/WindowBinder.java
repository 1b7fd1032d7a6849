package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.plan.WindowCall.BoundKind;
import dev.cohash.common.plan.WindowCall.Function;
import dev.cohash.common.plan.WindowCall.Unit;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.function.AggregateFunctions;
import dev.cohash.sql.function.AggregateSink;
import dev.cohash.sql.function.ScalarFunctions;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.WindowDefinition;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds calls that have an OVER clause, and adds their plan nodes. */
final class WindowBinder {
  private static final Set<Function> AGGREGATES =
      Set.of(Function.COUNT, Function.SUM, Function.MIN, Function.MAX);

  private final StatementContext context;
  private final Coercer coercer;
  private final SelectCalls calls;
  private final ExpressionBinder binder;

  private record BoundWindow(SelectCalls.WindowOrder order, WindowCall.Frame frame) {}

  WindowBinder(StatementContext context, Scope scope) {
    this.context = context;
    this.coercer = context.getCoercer();
    this.calls =
        scope.getSelectCalls(
            scope.clause() == Clause.AGGREGATE_ARGUMENT
                ? SqlState.GROUPING_ERROR
                : SqlState.WINDOWING_ERROR,
            "window functions");
    this.binder = new ExpressionBinder(context, scope.enterClause(Clause.WINDOW));
  }

  static boolean isWindowFunction(String name) {
    return findFunction(name).filter(function -> !AGGREGATES.contains(function)).isPresent();
  }

  /** Appends the position of each row in its partition, as {@code output}. */
  static PlanNode numberRows(
      PlanNode input, List<Variable> partitionBy, List<SortKey> orderBy, Variable output) {
    return new PlanNode.Window(
        input,
        partitionBy,
        orderBy,
        List.of(WindowCall.createRankingCall(output, Function.ROW_NUMBER)));
  }

  /** Adds one node per distinct window; {@code rewrite} adapts expressions to {@code input}. */
  static PlanNode appendWindows(
      StatementContext context,
      PlanNode input,
      SelectCalls calls,
      UnaryOperator<Expression> rewrite) {
    Map<SelectCalls.WindowOrder, List<WindowCall>> callsByOrder = new LinkedHashMap<>();
    calls
        .windows()
        .forEach(
            (window, output) ->
                callsByOrder
                    .computeIfAbsent(window.order(), _ -> new ArrayList<>())
                    .add(
                        new WindowCall(
                            output, window.function(), window.arguments(), window.frame())));
    PlanNode plan = input;
    for (Map.Entry<SelectCalls.WindowOrder, List<WindowCall>> entry : callsByOrder.entrySet()) {
      Projection projection = new Projection(context, plan);
      PlanNode.Window window =
          new PlanNode.Window(
              plan,
              projection.addKeys(entry.getKey().partitionBy().stream().map(rewrite).toList()),
              projection.addSortKeys(SortExpression.mapValues(entry.getKey().orderBy(), rewrite)),
              entry.getValue());
      plan =
          Plans.mapExpressions(window, item -> projection.extractSubqueries(rewrite.apply(item)))
              .replaceInputs(List.of(projection.buildPlan()));
    }
    return plan;
  }

  Expression bindCall(FunctionCall call, WindowDefinition definition) {
    String name = call.name().name();
    if (call.distinct() || !call.orderBy().isEmpty()) {
      throw createUnsupportedError("DISTINCT, ORDER BY or WITHIN GROUP in a window function");
    }
    BoundWindow window = bindWindow(resolveDefinition(definition, 0));
    List<Expression> arguments = binder.bindExpressions(CallBinder.getAggregateArguments(call));
    if (AggregateFunctions.isAggregate(name)) {
      Expression filter = binder.bindCondition(call.filter(), "FILTER");
      AggregateSink sink =
          (function, type, values) ->
              addCall(
                  findFunction(function.name().toLowerCase(Locale.ROOT))
                      .orElseThrow(() -> createUnsupportedError(name + " as a window function")),
                  type,
                  applyFilter(values, filter),
                  window);
      return new AggregateFunctions(sink, coercer).lowerAggregate(name, arguments, false);
    }
    CallBinder.checkScalarSyntax(call);
    Function function =
        findFunction(name)
            .orElseThrow(
                () ->
                    createError(
                        SqlState.WRONG_OBJECT_TYPE,
                        "OVER specified, but %s is not a window function nor an aggregate function",
                        name));
    List<Expression> converted =
        convertArguments(function, arguments)
            .orElseThrow(() -> ScalarFunctions.createUndefinedError(name, arguments));
    DataType type =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK -> DataType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> DataType.DOUBLE;
          case NTILE -> DataType.INTEGER;
          default -> Types.removePrecision(converted.getFirst().type());
        };
    return addCall(function, type, converted, window);
  }

  private Optional<List<Expression>> convertArguments(
      Function function, List<Expression> arguments) {
    int count = arguments.size();
    return Optional.ofNullable(
        switch (function) {
          case NTILE -> count == 1 ? List.of(convertCount(arguments.getFirst())) : null;
          case FIRST_VALUE, LAST_VALUE ->
              count == 1 ? List.of(coercer.resolveUnknown(arguments.getFirst())) : null;
          case NTH_VALUE ->
              count == 2
                  ? List.of(
                      coercer.resolveUnknown(arguments.getFirst()),
                      convertCount(arguments.getLast()))
                  : null;
          case LAG, LEAD -> count >= 1 && count <= 3 ? convertShiftArguments(arguments) : null;
          default -> count == 0 ? arguments : null;
        });
  }

  private List<Expression> convertShiftArguments(List<Expression> arguments) {
    List<Expression> values =
        coercer.unifyTypes(
            "argument",
            List.of(
                arguments.getFirst(),
                arguments.size() == 3
                    ? arguments.getLast()
                    : Expressions.createNull(PseudoTypes.UNKNOWN)));
    return List.of(
        values.getFirst(),
        arguments.size() == 1 ? Expressions.createBigint(1) : convertCount(arguments.get(1)),
        values.getLast());
  }

  private Expression convertCount(Expression count) {
    Expression converted =
        Expressions.createCast(
            coercer.convertArgument(count, DataType.INTEGER, "a window function"), DataType.BIGINT);
    return Constants.findConstant(converted).map(Expression.class::cast).orElse(converted);
  }

  private static List<Expression> applyFilter(List<Expression> values, Expression filter) {
    if (filter.equals(Literal.TRUE)) {
      return values;
    }
    Expression value = values.isEmpty() ? Literal.TRUE : values.getFirst();
    return List.of(Expressions.createCase(filter, value, Expressions.createNull(value.type())));
  }

  private Variable addCall(
      Function function, DataType type, List<Expression> arguments, BoundWindow window) {
    return calls
        .windows()
        .computeIfAbsent(
            new SelectCalls.Window(function, arguments, window.order(), window.frame()),
            _ -> context.createAggregateVariable(function.name().toLowerCase(Locale.ROOT), type));
  }

  private WindowDefinition resolveDefinition(WindowDefinition definition, int depth) {
    String baseName = definition.baseName();
    if (baseName == null) {
      return definition;
    }
    WindowDefinition named = calls.namedWindows().get(baseName);
    if (named == null || depth >= calls.namedWindows().size()) {
      throw createError(SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist", baseName);
    }
    Limits.NESTING_DEPTH.checkCount(depth);
    WindowDefinition base = resolveDefinition(named, depth + 1);
    if (!definition.partitionBy().isEmpty()
        || (!definition.orderBy().isEmpty() && !base.orderBy().isEmpty())
        || (base.frame() != null
            && (definition.frame() != null || !definition.orderBy().isEmpty()))) {
      throw createError(
          SqlState.WINDOWING_ERROR, "cannot override a clause of window \"%s\"", baseName);
    }
    return new WindowDefinition(
        null,
        base.partitionBy(),
        definition.orderBy().isEmpty() ? base.orderBy() : definition.orderBy(),
        definition.frame() == null ? base.frame() : definition.frame());
  }

  private BoundWindow bindWindow(WindowDefinition definition) {
    List<Expression> partitionBy =
        binder.bindExpressions(definition.partitionBy()).stream()
            .map(coercer::resolveUnknown)
            .toList();
    List<SortExpression> orderBy = binder.bindSortItems(definition.orderBy());
    WindowDefinition.Frame frame = definition.frame();
    if (frame == null) {
      return new BoundWindow(
          new SelectCalls.WindowOrder(partitionBy, orderBy), WindowCall.DEFAULT_FRAME);
    }
    checkFrame(frame, orderBy.size());
    Expression start = bindOffset(frame.start(), /* isEnd= */ false, frame.unit(), orderBy);
    Expression end = bindOffset(frame.end(), /* isEnd= */ true, frame.unit(), orderBy);
    if (frame.unit() == Unit.RANGE && (start != null || end != null)) {
      // The key and its bounds get one type: a date minus an interval is a timestamp.
      Expression key = orderBy.getFirst().value();
      List<Expression> unified =
          coercer.unifyTypes(
              "RANGE", List.of(key, start == null ? key : start, end == null ? key : end));
      orderBy = SortExpression.mapValues(orderBy, _ -> unified.getFirst());
      start = start == null ? null : unified.get(1);
      end = end == null ? null : unified.getLast();
    }
    return new BoundWindow(
        new SelectCalls.WindowOrder(partitionBy, orderBy),
        new WindowCall.Frame(
            frame.unit(),
            new WindowCall.Bound(frame.start().kind(), start),
            new WindowCall.Bound(frame.end().kind(), end)));
  }

  private static void checkFrame(WindowDefinition.Frame frame, int sortKeyCount) {
    BoundKind start = frame.start().kind();
    BoundKind end = frame.end().kind();
    if (start == BoundKind.UNBOUNDED_FOLLOWING
        || end == BoundKind.UNBOUNDED_PRECEDING
        || start.compareTo(end) > 0) {
      throw createError(
          SqlState.WINDOWING_ERROR,
          "a frame cannot start at %s and end at %s",
          start.name().replace('_', ' '),
          end.name().replace('_', ' '));
    }
    if (frame.unit() == Unit.GROUPS && sortKeyCount == 0) {
      throw createError(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    }
    if (frame.unit() == Unit.RANGE
        && sortKeyCount != 1
        && (frame.start().offset() != null || frame.end().offset() != null)) {
      throw createError(
          SqlState.WINDOWING_ERROR,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
  }

  private @Nullable Expression bindOffset(
      WindowDefinition.Bound bound, boolean isEnd, Unit unit, List<SortExpression> orderBy) {
    if (bound.offset() == null) {
      return null;
    }
    Expression offset = binder.bindExpression(bound.offset());
    if (unit != Unit.RANGE) {
      return evaluateOffset(coercer.convertArgument(offset, DataType.BIGINT, unit.name()));
    }
    SortExpression key = orderBy.getFirst();
    TypeKind kind = key.value().type().kind();
    DataType distanceType =
        kind.isInteger()
            ? DataType.BIGINT
            : kind.isFloatingPoint()
                ? DataType.DOUBLE
                : kind.isNumber() ? DataType.NUMERIC : DataType.INTERVAL;
    if ((!kind.isNumber() && !kind.isTemporal() && kind != TypeKind.INTERVAL)
        || !Types.canCast(offset.type(), distanceType, Types.CastContext.IMPLICIT)) {
      throw createUnsupportedError(
          "RANGE with offset PRECEDING/FOLLOWING for column type %s and offset type %s"
              .formatted(kind.getSqlName(), Types.describeType(offset.type())),
          "Cast the offset to " + distanceType + ", or use ROWS.");
    }
    Literal distance = evaluateOffset(coercer.convertValue(offset, distanceType));
    boolean adds = (bound.kind() == BoundKind.PRECEDING) == key.descending();
    if (kind.isFloatingPoint()) {
      // Every number is within an infinite distance of an infinite key.
      double farEnd =
          isEnd == key.descending() ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      return Call.createCall(
          DataType.DOUBLE,
          ScalarFunction.FRAME_BOUND,
          Expressions.createCast(key.value(), DataType.DOUBLE),
          adds ? distance : Call.createCall(DataType.DOUBLE, ScalarFunction.NEGATE, distance),
          Expressions.createDouble(farEnd));
    }
    // The bound of an integer key may lie outside bigint.
    Expression value =
        kind.isInteger() ? coercer.convertValue(key.value(), DataType.NUMERIC) : key.value();
    return context.getOperators().applyOperator(adds ? "+" : "-", List.of(value, distance));
  }

  private Literal evaluateOffset(Expression offset) {
    Object value = Constants.requireConstant(offset, "a frame offset");
    if ((value == null && context.getParameters().hasValues())
        || (value instanceof Number number && !(number.doubleValue() >= 0))
        || (value instanceof Interval interval && interval.getComparisonMicros().signum() < 0)) {
      throw createError(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "frame offset must not be null or negative");
    }
    return new Literal(offset.type(), value);
  }

  private static Optional<Function> findFunction(String name) {
    return Arrays.stream(Function.values())
        .filter(function -> function.name().toLowerCase(Locale.ROOT).equals(name))
        .findFirst();
  }

  /** Keeps the first row in {@code order} for each value of {@code keys}. */
  static PlanNode keepFirstRows(
      StatementContext context, PlanNode input, List<Variable> keys, List<SortKey> order) {
    Variable rowNumber = context.createVariable("row_number", DataType.BIGINT);
    return new PlanNode.Filter(
        numberRows(input, keys, List.copyOf(order), rowNumber),
        Expressions.createComparison(ScalarFunction.EQUAL, rowNumber, Expressions.createBigint(1)));
  }
}
