package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.sql.parser.ScriptParser;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.ParsedStatement;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the default values of columns. They are constant within a transaction. */
record DefaultBinder(StatementContext context) {
  /** Returns {@code column} with the default {@code expressionSql}, after checking that. */
  Column defineDefault(Column column, @Nullable String expressionSql) {
    if (expressionSql == null) {
      return column.withDefault(null);
    }
    InputSettings settings = context.getFunctionContext().session().getInputSettings();
    Column defined = column.withDefault(new Column.Default(expressionSql, settings));
    Expression _ = context.bindDefinition(() -> bindDefault(defined));
    return defined;
  }

  /** Returns the value that {@code column} has in a row that omits it. */
  Expression bindDefault(Column column) {
    Column.Default definition = column.defaultValue();
    if (definition == null) {
      return Expressions.createNull(column.type());
    }
    ParsedExpression parsed = parseExpression(definition, "a DEFAULT expression");
    ExpressionBinder binder =
        new ExpressionBinder(
            context, Scope.createRoot(null).enterQuery(Namespace.EMPTY, Clause.DEFAULT, null));
    Coercer coercer = context.getCoercer();
    Expression value =
        context.bindAsDefined(
            definition, () -> coercer.assignValue(binder.bindExpression(parsed), column));
    if (Expressions.containsMatch(value, Subquery.class::isInstance)) {
      throw createUnsupportedError(
          "a subquery in a DEFAULT expression", "Give the value in INSERT.");
    }
    return value;
  }

  /**
   * Returns the default of {@code column} for when it gets another type, which could read an
   * untyped literal as another value: a date ignores the offset that a timestamptz applies.
   */
  static Column.@Nullable Default castDefault(Column column, DataType newType) {
    Column.Default definition = column.defaultValue();
    if (definition == null
        || column.type().kind().isString()
        || column.type().kind() == newType.kind()
        || !(parseExpression(definition, "a DEFAULT expression")
                instanceof ParsedExpression.UntypedLiteral literal
            && literal.text() != null)) {
      return definition;
    }
    return new Column.Default(
        "%s::%s"
            .formatted(
                definition.expressionSql(),
                Types.describeType(Types.removeModifiers(column.type()))),
        definition.timeZoneId(),
        definition.dateOrder(),
        definition.resolvesOverloads());
  }

  static ParsedExpression parseExpression(Column.Default definition, String construct) {
    ParsedStatement statement =
        ScriptParser.parseScript("VALUES (%s)".formatted(definition.expressionSql())).getFirst();
    if (statement.parameterCount() > 0) {
      throw createUnsupportedError(
          "a parameter in " + construct, "Write the value in the statement.");
    }
    return ((ParsedQuery.Values) ((Command.Query) statement.command()).query().body())
        .rows()
        .getFirst()
        .getFirst();
  }

  ColumnDefaults evaluateOmittedColumns(Table table, List<Integer> givenIndexes) {
    Map<Integer, Object> values = new HashMap<>();
    for (int index : table.listColumnIndexes()) {
      Column column = table.columns().get(index);
      if (column.defaultValue() != null && !givenIndexes.contains(index)) {
        Object value = ConstantEvaluator.evaluateConstant(bindDefault(column));
        if (value != null) {
          values.put(index, value);
        }
      }
    }
    return new ColumnDefaults(values);
  }
}
