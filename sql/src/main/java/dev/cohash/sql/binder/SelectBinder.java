package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.function.ScalarFunctions;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.BooleanLiteral;
import dev.cohash.sql.syntax.ParsedExpression.ColumnReference;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.ParsedExpression.NumberLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Star;
import dev.cohash.sql.syntax.ParsedExpression.UntypedLiteral;
import dev.cohash.sql.syntax.ParsedQuery.Select;
import dev.cohash.sql.syntax.ParsedQuery.SelectItem;
import dev.cohash.sql.syntax.SortItem;
import dev.cohash.sql.type.Coercer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Binds one SELECT, and builds its plan in SQL's order of evaluation. */
final class SelectBinder {
  private final StatementContext context;
  private final Select select;
  private final SelectCalls calls;
  private final RandomCalls randomCalls;
  private final FromBinder.Source source;
  private final Scope scope;
  private final List<Field> fields = new ArrayList<>();

  /** The select items by their text, so that a subquery that is repeated is recognized. */
  private final Map<ParsedExpression, Expression> itemValues = new HashMap<>();

  /** The select items with random numbers, of which each repetition draws its own. */
  private final Set<ParsedExpression> randomItems = new HashSet<>();

  /** The select item that each key of the grouping sets stands for. */
  private final Map<Expression, Integer> itemIndexesByKey = new HashMap<>();

  SelectBinder(StatementContext context, Select select, Scope outer) {
    this.context = context;
    this.select = select;
    this.calls = new SelectCalls(context, select);
    this.source = new FromBinder(context, outer).bindFromClause(select.from());
    this.randomCalls = new RandomCalls(context);
    this.scope =
        outer.enterQuery(source.namespace(), Clause.SELECT, calls).collectRandomCalls(randomCalls);
  }

  BoundQuery bindSelect(List<SortItem> orderBy) {
    if (calls.hasGroupingSets()) {
      context.recordGroupingSetInputs(source.plan().getOutputs());
    }
    select.items().forEach(this::bindItem);
    Limits.COLUMN_COUNT.checkCount(fields.size());
    Expression where = createBinder(Clause.WHERE).bindCondition(select.where(), "WHERE");
    PlanNode plan =
        Plans.createFilter(randomCalls.appendNumbers(source.plan(), List.of(where)), where);
    Expression having = createBinder(Clause.HAVING).bindCondition(select.having(), "HAVING");
    List<SortExpression> order =
        orderBy.stream()
            .map(item -> SortExpression.fromItem(item, bindSortKey(item.expression(), "ORDER BY")))
            .toList();
    List<Expression> distinctOn =
        select.distinctOn().stream().map(item -> bindSortKey(item, "DISTINCT ON")).toList();
    List<Set<Expression>> groupingSets = bindGroupingSets();

    UnaryOperator<Expression> rewrite = UnaryOperator.identity();
    if (!groupingSets.isEmpty()
        || select.having() != null
        || !calls.aggregates().isEmpty()
        || !calls.groupingMasks().isEmpty()) {
      List<Expression> laterExpressions = new ArrayList<>(Field.getValues(fields));
      laterExpressions.add(having);
      laterExpressions.addAll(distinctOn);
      order.forEach(item -> laterExpressions.add(item.value()));
      laterExpressions.addAll(calls.getWindowInputs());
      plan =
          randomCalls.appendNumbers(
              plan, Iterables.concat(Iterables.concat(groupingSets), calls.getAggregateInputs()));
      Aggregation aggregation =
          new Aggregation(context, plan, source.namespace(), calls, groupingSets);
      rewrite = aggregation::rewriteExpression;
      plan =
          Plans.createFilter(
              randomCalls.appendNumbers(aggregation.buildPlan(laterExpressions), List.of(having)),
              rewrite.apply(having));
    }
    plan = randomCalls.appendNumbers(plan, calls.getWindowInputs());
    plan = WindowBinder.appendWindows(context, plan, calls, rewrite);
    order = SortExpression.mapValues(order, rewrite);
    distinctOn = distinctOn.stream().map(rewrite).toList();
    for (int index = 0; index < fields.size(); index++) {
      fields.set(index, fields.get(index).replaceValue(rewrite.apply(fields.get(index).value())));
    }
    if (precedesSetFunctions(order, distinctOn)) {
      plan =
          randomCalls.appendNumbers(
              plan, Iterables.concat(distinctOn, Lists.transform(order, SortExpression::value)));
      Projection projection = new Projection(context, plan);
      List<SortKey> sortKeys = projection.addSortKeys(order);
      List<Variable> distinctKeys = projection.addKeys(distinctOn);
      plan = keepFirstRows(projection.buildPlan(), distinctKeys, sortKeys);
      order = SortExpression.mapValues(order, projection::findVariable);
      fields.replaceAll(field -> field.replaceValue(projection.findVariable(field.value())));
      distinctOn = List.of();
    }
    plan = randomCalls.appendRemainingNumbers(calls.setFunctionRows().repeatRows(plan, rewrite));
    BoundQuery query = buildOutput(plan, order, distinctOn);
    if (!randomCalls.isEmpty()) {
      RandomCalls.checkUncorrelated(query.plan());
    }
    return query;
  }

  /** PostgreSQL evaluates set-returning functions after ORDER BY and DISTINCT ON if it can. */
  private boolean precedesSetFunctions(List<SortExpression> order, List<Expression> distinctOn) {
    return !distinctOn.isEmpty()
        && !order.isEmpty()
        && !calls.setFunctionRows().isEmpty()
        && Stream.concat(order.stream().map(SortExpression::value), distinctOn.stream())
            .noneMatch(key -> calls.setFunctionRows().isReadBy(Expressions.getVariables(key)));
  }

  private PlanNode keepFirstRows(
      PlanNode input, List<Variable> distinctKeys, List<SortKey> sortKeys) {
    int prefixLength = Math.min(distinctKeys.size(), sortKeys.size());
    if (!distinctKeys.containsAll(Plans.getSortVariables(sortKeys.subList(0, prefixLength)))) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    return WindowBinder.keepFirstRows(
        context, input, distinctKeys, sortKeys.subList(prefixLength, sortKeys.size()));
  }

  /** Returns the output column that a position or a bare name in {@code clause} refers to. */
  static Optional<Expression> findOutput(ParsedExpression key, List<Field> outputs, String clause) {
    if (key instanceof ColumnReference(List<String> names) && names.size() == 1) {
      List<Expression> matches =
          outputs.stream()
              .filter(field -> field.name().equals(names.getFirst()))
              .map(field -> getKeyValue(field, clause))
              .distinct()
              .toList();
      if (matches.size() > 1) {
        throw createError(
            SqlState.AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", clause, names.getFirst());
      }
      return matches.stream().findFirst();
    }
    if (!(key instanceof NumberLiteral
        || key instanceof UntypedLiteral
        || key instanceof BooleanLiteral)) {
      return Optional.empty();
    }
    Integer position = key instanceof NumberLiteral number ? Ints.tryParse(number.text()) : null;
    if (position == null) {
      throw createError(SqlState.SYNTAX_ERROR, "non-integer constant in %s", clause);
    }
    if (position < 1 || position > outputs.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%s position %d is not in select list",
          clause,
          position);
    }
    return Optional.of(getKeyValue(outputs.get(position - 1), clause));
  }

  /** BI tools group by every select item that has no aggregate, the label included. */
  private static Expression getKeyValue(Field field, String clause) {
    return clause.equals("GROUP BY") ? field.value() : field.getPlainValue();
  }

  private void bindItem(SelectItem item) {
    ColumnRole role = getRole(item.expression());
    if (role != ColumnRole.VALUE) {
      FunctionCall call = (FunctionCall) item.expression();
      fields.add(new Field(ColumnNames.getColumnName(item), bindRoleValue(call, role), role));
    } else if (!(item.expression() instanceof Star(List<String> qualifier))) {
      Expression value = itemValues.get(item.expression());
      if (value == null || randomItems.contains(item.expression())) {
        int seedRequestCount = context.getSeedRequestCount();
        value = createBinder(Clause.SELECT).bindExpression(item.expression());
        if (context.getSeedRequestCount() > seedRequestCount) {
          randomItems.add(item.expression());
        }
        itemValues.putIfAbsent(item.expression(), value);
      }
      fields.add(new Field(ColumnNames.getColumnName(item), value));
    } else if (!qualifier.isEmpty()) {
      addColumns(scope.resolveRelation(qualifier).fields());
    } else if (select.from().isEmpty()) {
      throw createError(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    } else {
      addColumns(source.namespace().fields());
    }
  }

  private void addColumns(List<Field> columns) {
    Field.getValues(columns).forEach(context.getAccess()::checkValue);
    fields.addAll(columns);
  }

  private static ColumnRole getRole(ParsedExpression expression) {
    return expression instanceof FunctionCall call
        ? Field.findRole(call.name().name()).orElse(ColumnRole.VALUE)
        : ColumnRole.VALUE;
  }

  /** A bound is planned as its value, and a part of the label as a NULL that the answer fills. */
  private Expression bindRoleValue(FunctionCall call, ColumnRole role) {
    CallBinder.checkScalarSyntax(call);
    List<Expression> arguments = createBinder(Clause.SELECT).bindExpressions(call.arguments());
    DataType labelType = role.getLabelType();
    if (labelType != null && arguments.isEmpty() && call.window() == null) {
      return itemValues.computeIfAbsent(call, _ -> Expressions.createNull(labelType));
    }
    if (labelType == null && arguments.size() == 1 && call.window() == null) {
      TypeKind kind = arguments.getFirst().type().kind();
      if (kind.isNumber() || kind.isTemporal() || kind == TypeKind.INTERVAL) {
        return arguments.getFirst();
      }
    }
    throw ScalarFunctions.createUndefinedError(role.getFunctionName(), arguments);
  }

  private Expression bindSortKey(ParsedExpression key, String clause) {
    if (getRole(key) != ColumnRole.VALUE) {
      throw Field.createRoleError(getRole(key));
    }
    return findOutput(key, fields, clause).orElseGet(() -> bindKey(key, Clause.SELECT));
  }

  private Expression bindKey(ParsedExpression key, Clause clause) {
    return itemValues.computeIfAbsent(key, createBinder(clause)::bindExpression);
  }

  private List<Set<Expression>> bindGroupingSets() {
    List<Set<Expression>> sets = new ArrayList<>();
    for (List<ParsedExpression> parsedSet : select.groupingSets()) {
      Set<Expression> set = new LinkedHashSet<>();
      parsedSet.forEach(key -> set.add(bindGroupKey(key)));
      sets.add(set);
    }
    return sets;
  }

  /** Unlike in ORDER BY, a name means an input column in preference to an output column. */
  private Expression bindGroupKey(ParsedExpression key) {
    context.countExpression();
    boolean namesInput =
        key instanceof ColumnReference(List<String> names)
            && names.size() == 1
            && Namespace.findField(source.namespace().fields(), names.getLast()).isPresent();
    Expression value =
        (namesInput ? Optional.<Expression>empty() : findOutput(key, fields, "GROUP BY"))
            .orElseGet(() -> bindKey(key, Clause.GROUP_BY));
    Set<Variable> variables = Expressions.getVariables(value);
    if (!Collections.disjoint(variables, calls.aggregates().values())
        || !Collections.disjoint(variables, calls.groupingMasks().values())) {
      throw createError(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    if (!Collections.disjoint(variables, calls.windows().values())) {
      throw createError(SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
    }
    if (calls.setFunctionRows().isReadBy(variables)) {
      throw createUnsupportedError(
          "a set-returning function in GROUP BY", "Move the function to the FROM clause.");
    }
    if (value instanceof Literal constant && select.groupingSets().size() > 1) {
      return bindConstantKey(key, constant);
    }
    if (Coercer.isUnknown(value)) {
      // Grouping gives the select item its default type.
      Expression typed = context.getCoercer().resolveUnknown(value);
      fields.replaceAll(field -> field.value().equals(value) ? field.replaceValue(typed) : field);
      return typed;
    }
    return select.groupingSets().size() > 1 ? separateEqualItems(key, namesInput, value) : value;
  }

  /**
   * Two select items with one value are two keys if GROUP BY names both. The later one is hidden
   * behind a cast, so that it is NULL outside its own grouping sets.
   */
  private Expression separateEqualItems(
      ParsedExpression key, boolean namesInput, Expression value) {
    int index =
        key instanceof NumberLiteral position
            ? Integer.parseInt(position.text()) - 1
            : !namesInput && key instanceof ColumnReference(List<String> names) && names.size() == 1
                ? Lists.transform(fields, Field::name).indexOf(names.getFirst())
                : Field.getValues(fields).indexOf(value);
    if (index < 0) {
      return value;
    }
    Expression separate = value;
    while (itemIndexesByKey.computeIfAbsent(separate, _ -> index) != index) {
      separate = Call.createCall(value.type(), ScalarFunction.CAST, separate);
    }
    fields.set(index, fields.get(index).replaceValue(separate));
    return separate;
  }

  /**
   * Hides the constant select item that {@code key} names behind a cast. It is then NULL outside
   * its grouping sets, as other keys are, while equal constants elsewhere keep their value.
   */
  private Expression bindConstantKey(ParsedExpression key, Literal constant) {
    Expression typed = context.getCoercer().resolveUnknown(constant);
    Expression hidden = Call.createCall(typed.type(), ScalarFunction.CAST, typed);
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      if (field.value().equals(constant)
          && (key.equals(new NumberLiteral(Integer.toString(index + 1)))
              || key.equals(new ColumnReference(List.of(field.name())))
              || select.items().stream()
                  .anyMatch(
                      item ->
                          item.expression().equals(key)
                              && ColumnNames.getColumnName(item).equals(field.name())))) {
        fields.set(index, field.replaceValue(hidden));
      }
    }
    return separateEqualItems(key, false, hidden);
  }

  /** Projects the select list, and applies DISTINCT and ORDER BY. */
  private BoundQuery buildOutput(
      PlanNode input, List<SortExpression> order, List<Expression> distinctOn) {
    Projection projection = new Projection(context, input);
    List<Field> outputs =
        fields.stream()
            .map(
                field ->
                    Coercer.isUnknown(field.value()) && !select.distinct()
                        ? field
                        : field.replaceValue(projection.addExpression(field.value(), field.name())))
            .toList();
    List<SortKey> sortKeys = projection.addSortKeys(order);
    List<Variable> sortVariables = Plans.getSortVariables(sortKeys);
    List<Variable> distinctKeys =
        projection.addKeys(select.distinct() ? Field.getValues(fields) : distinctOn);
    PlanNode plan = projection.buildPlan();
    if (select.distinct()) {
      if (!distinctKeys.containsAll(sortVariables)) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      plan = new PlanNode.Aggregate(plan, distinctKeys, List.of());
    } else if (!distinctKeys.isEmpty()) {
      plan = keepFirstRows(plan, distinctKeys, sortKeys);
    }
    return new BoundQuery(
        sortKeys.isEmpty() ? plan : new PlanNode.Sort(plan, sortKeys), outputs, sortKeys);
  }

  private ExpressionBinder createBinder(Clause clause) {
    return new ExpressionBinder(context, scope.enterClause(clause));
  }
}
