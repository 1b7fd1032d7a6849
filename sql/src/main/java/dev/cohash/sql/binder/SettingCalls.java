package dev.cohash.sql.binder;

import com.google.common.base.Ascii;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.ParsedQuery.Select;
import dev.cohash.sql.syntax.ParsedQuery.SelectItem;
import dev.cohash.sql.type.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes the calls of set_config out of a query. Expressions have no side effects, so the session
 * assigns the settings after it has run the rest.
 */
record SettingCalls(StatementContext context) {
  private static final String FUNCTION_NAME = "set_config";
  private static final ParsedExpression PLACEHOLDER = new ParsedExpression.UntypedLiteral(null);

  Statement bindQuery(ParsedQuery query, Function<ParsedQuery, QueryPlan> binder) {
    if (!query.hasOnlyBody()
        || !(query.body() instanceof Select select)
        || !select.equals(Select.createSelect(select.items(), List.of(), null))) {
      return new Statement.Query(binder.apply(query));
    }
    Map<Integer, Statement.Set> assignments = new TreeMap<>();
    List<SelectItem> items = new ArrayList<>();
    for (SelectItem item : select.items()) {
      if (item.expression() instanceof ParsedExpression.FunctionCall call
          && call.name().name().equals(FUNCTION_NAME)
          && call.arguments().size() == 3
          && call.window() == null) {
        assignments.put(items.size(), bindAssignment(call));
        items.add(new SelectItem(PLACEHOLDER, ColumnNames.getColumnName(item)));
      } else {
        items.add(item);
      }
    }
    QueryPlan plan =
        binder.apply(ParsedQuery.fromBody(Select.createSelect(items, List.of(), null)));
    return assignments.isEmpty()
        ? new Statement.Query(plan)
        : new Statement.SetFromQuery(plan, assignments);
  }

  private Statement.Set bindAssignment(ParsedExpression.FunctionCall call) {
    CallBinder.checkScalarSyntax(call);
    return new Statement.Set(
        Ascii.toLowerCase(Objects.toString(evaluateArgument(call, 0, DataType.TEXT), "")),
        (String) evaluateArgument(call, 1, DataType.TEXT),
        Boolean.TRUE.equals(evaluateArgument(call, 2, DataType.BOOLEAN)));
  }

  private @Nullable Object evaluateArgument(
      ParsedExpression.FunctionCall call, int index, DataType type) {
    Expression value =
        new ExpressionBinder(context, Scope.createRoot(null))
            .bindExpression(call.arguments().get(index));
    return Constants.requireConstant(
        context.getCoercer().convertArgument(value, type, FUNCTION_NAME),
        "an argument of " + FUNCTION_NAME);
  }
}
