package dev.cohash.sql.binder;

import static dev.cohash.common.expression.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.sql.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ColumnReference;
import dev.cohash.sql.syntax.ParsedExpression.DefaultValue;
import dev.cohash.sql.syntax.ParsedExpression.Exists;
import dev.cohash.sql.syntax.ParsedExpression.UntypedLiteral;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.syntax.TableReference;
import dev.cohash.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Binds INSERT and DELETE to the queries that compute their rows. */
final class ModificationBinder {
  private static final String PROPOSED_ROW_NAME = "excluded";

  private final StatementContext context;
  private final Scope rootScope = Scope.createRoot(null);

  ModificationBinder(StatementContext context) {
    this.context = context;
  }

  Statement bindInsert(Command.Insert insert) {
    Table table =
        insert.onConflict() == null
            ? context.resolveTarget(insert.table())
            : context.resolvePermanentTarget(insert.table(), "ON CONFLICT");
    BoundQuery rows = bindRows(insert, table);
    Command.OnConflict onConflict = insert.onConflict();
    ConflictAction action = ConflictAction.ERROR;
    if (onConflict != null) {
      checkConflictTarget(table, onConflict);
      action = onConflict.assignments().isEmpty() ? ConflictAction.IGNORE : ConflictAction.REPLACE;
      if (action == ConflictAction.REPLACE && !replacesWholeRow(table, onConflict)) {
        rows = mergeStoredRows(table, insert.alias(), rows, onConflict);
      }
    }
    return new Statement.Insert(table, context.createQueryPlan(rows.plan(), rows.fields()), action);
  }

  Statement bindDelete(Command.Delete delete) {
    Table table = context.resolvePermanentTarget(delete.table(), "DELETE");
    if (table.primaryKey().isEmpty()) {
      throw createUnsupportedError(
          "DELETE from table \"" + table.name() + "\", which has no primary key,",
          "Rows are deleted by key. Drop the table and load it again.");
    }
    List<ParsedQuery.SelectItem> keys =
        table.primaryKey().stream()
            .map(index -> createReference(delete.alias(), table.columns().get(index)))
            .map(reference -> new ParsedQuery.SelectItem(reference, null))
            .toList();
    ParsedExpression where =
        delete.using().isEmpty()
            ? delete.where()
            : new Exists(
                ParsedQuery.fromBody(
                    ParsedQuery.Select.createSelect(keys, delete.using(), delete.where())));
    TableReference target =
        new TableReference.Aliased(
            new TableReference.Named(new QualifiedName(SystemCatalog.USER_SCHEMA, table.name())),
            delete.alias(),
            List.of());
    BoundQuery query =
        new QueryBinder(context)
            .bindQuery(
                ParsedQuery.fromBody(ParsedQuery.Select.createSelect(keys, List.of(target), where)),
                rootScope);
    return new Statement.Delete(table, context.createQueryPlan(query.plan(), query.fields()));
  }

  /** Returns the source with every column of the table; an unlisted column is NULL. */
  private BoundQuery bindRows(Command.Insert insert, Table table) {
    List<Integer> targets = SchemaNames.resolveColumns(table, insert.columnNames());
    BiFunction<Integer, Expression, Expression> assignValue =
        (position, value) -> {
          if (position >= targets.size()) {
            throw createError(
                SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
          }
          return context
              .getCoercer()
              .assignValue(value, table.columns().get(targets.get(position)));
        };
    QueryBinder binder = new QueryBinder(context);
    BoundQuery source =
        insert.source().hasOnlyBody() && insert.source().body() instanceof ParsedQuery.Values values
            ? binder.bindValues(
                new ParsedQuery.Values(
                    Lists.transform(
                        values.rows(),
                        row -> Lists.transform(row, ModificationBinder::applyDefault))),
                rootScope,
                (position, column) ->
                    column.stream().map(value -> assignValue.apply(position, value)).toList())
            : binder.bindQuery(insert.source(), rootScope);
    if (source.fields().size() < insert.columnNames().size()) {
      throw createError(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      fields.add(new Field(column.name(), Expressions.createNull(column.type())));
    }
    for (int position = 0; position < source.fields().size(); position++) {
      Expression value = assignValue.apply(position, source.fields().get(position).getPlainValue());
      fields.set(targets.get(position), fields.get(targets.get(position)).replaceValue(value));
    }
    return new BoundQuery(source.plan(), fields);
  }

  /** No column has a default other than NULL. */
  private static ParsedExpression applyDefault(ParsedExpression value) {
    return value instanceof DefaultValue ? new UntypedLiteral(null) : value;
  }

  private static void checkConflictTarget(Table table, Command.OnConflict onConflict) {
    if (onConflict.keyNames().isEmpty()) {
      if (!onConflict.assignments().isEmpty()) {
        throw createError(
            SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires the columns of the primary key");
      }
    } else if (!Set.copyOf(SchemaNames.resolveColumns(table, onConflict.keyNames()))
        .equals(Set.copyOf(table.primaryKey()))) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    onConflict
        .assignments()
        .forEach(
            (name, value) -> {
              int index = SchemaNames.resolveColumns(table, List.of(name)).getFirst();
              if (table.primaryKey().contains(index)
                  && !value.equals(
                      createReference(PROPOSED_ROW_NAME, table.columns().get(index)))) {
                throw createUnsupportedError(
                    "updating the primary key column \"" + name + "\"",
                    "Delete the row, and insert it with the new key.");
              }
            });
  }

  private static boolean replacesWholeRow(Table table, Command.OnConflict onConflict) {
    return onConflict.where() == null
        && IntStream.range(0, table.columns().size())
            .filter(index -> !table.primaryKey().contains(index))
            .mapToObj(table.columns()::get)
            .allMatch(
                column ->
                    createReference(PROPOSED_ROW_NAME, column)
                        .equals(onConflict.assignments().get(column.name())));
  }

  /** Computes whole replacement rows, by an outer join of the proposed rows with the table. */
  private BoundQuery mergeStoredRows(
      Table table, String alias, BoundQuery rows, Command.OnConflict onConflict) {
    PlanNode proposedPlan = context.projectFields(rows.plan(), rows.fields());
    PlanNode storedPlan = new FromBinder(context, rootScope).bindTable(table).plan();
    List<Variable> proposed = proposedPlan.getOutputs();
    List<Variable> stored = storedPlan.getOutputs();
    Namespace namespace =
        Namespace.fromRelation(alias, Field.fromVariables(stored), List.of())
            .appendNamespace(
                Namespace.fromRelation(
                    PROPOSED_ROW_NAME, Field.fromVariables(proposed), List.of()));
    ExpressionBinder binder =
        new ExpressionBinder(context, rootScope.enterQuery(namespace, Clause.UPDATE, null));
    Expression isNew = Expressions.createIsNull(stored.get(table.primaryKey().getFirst()));
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      ParsedExpression assignment = onConflict.assignments().get(column.name());
      Expression updated =
          assignment == null
              ? stored.get(fields.size())
              : context
                  .getCoercer()
                  .assignValue(binder.bindExpression(applyDefault(assignment)), column);
      fields.add(
          new Field(
              column.name(),
              createCall(
                  column.type(),
                  ScalarFunction.CASE,
                  isNew,
                  proposed.get(fields.size()),
                  updated)));
    }
    Expression sameKey =
        Expressions.createAnd(
            table.primaryKey().stream()
                .map(
                    index ->
                        Expressions.createComparison(
                            ScalarFunction.EQUAL, proposed.get(index), stored.get(index)))
                .toList());
    return new BoundQuery(
        Plans.createFilter(
            new PlanNode.Join(JoinType.LEFT, proposedPlan, storedPlan, List.of(), sameKey),
            Expressions.createOr(isNew, binder.bindCondition(onConflict.where(), "WHERE"))),
        fields);
  }

  private static ParsedExpression createReference(String relationName, Column column) {
    return new ColumnReference(List.of(relationName, column.name()));
  }
}
