package dev.cohash.sql.binder;

import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ArrayConstructor;
import dev.cohash.sql.syntax.ParsedExpression.ArraySubquery;
import dev.cohash.sql.syntax.ParsedExpression.Case;
import dev.cohash.sql.syntax.ParsedExpression.Cast;
import dev.cohash.sql.syntax.ParsedExpression.ColumnReference;
import dev.cohash.sql.syntax.ParsedExpression.Exists;
import dev.cohash.sql.syntax.ParsedExpression.FieldSelection;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.ParsedExpression.ScalarSubquery;
import dev.cohash.sql.syntax.ParsedExpression.Subscript;
import dev.cohash.sql.syntax.ParsedQuery;
import org.jspecify.annotations.Nullable;

/** Names a select item that has no alias, as PostgreSQL does. */
final class ColumnNames {
  private ColumnNames() {}

  static String getColumnName(ParsedQuery.SelectItem item) {
    if (item.alias() != null) {
      return item.alias();
    }
    String name = findName(item.expression());
    if (name != null) {
      return name;
    }
    return switch (item.expression()) {
      case Cast cast -> cast.type().name();
      case Case _ -> "case";
      default -> "?column?";
    };
  }

  /** Returns the name that {@code expression} keeps under a cast or as the ELSE of a CASE. */
  private static @Nullable String findName(ParsedExpression expression) {
    return switch (expression) {
      case ColumnReference column -> column.names().getLast();
      case FieldSelection selection -> selection.fieldName();
      case FunctionCall call -> call.name().name();
      case Cast cast -> findName(cast.operand());
      case Subscript subscript -> findName(subscript.array());
      case Case parsedCase -> findName(parsedCase.results().getLast());
      case ScalarSubquery subquery -> getFirstColumnName(subquery.query());
      case Exists _ -> "exists";
      case ArrayConstructor _, ArraySubquery _ -> "array";
      default -> null;
    };
  }

  private static String getFirstColumnName(ParsedQuery query) {
    return switch (query.body()) {
      case ParsedQuery.Select select -> getColumnName(select.items().getFirst());
      case ParsedQuery.Values _ -> "column1";
      case ParsedQuery.SetOperation operation ->
          getFirstColumnName(operation.operands().getFirst());
      case ParsedQuery.Nested nested -> getFirstColumnName(nested.query());
    };
  }
}
