package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.sql.BindContext;
import dev.cohash.sql.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.type.Parameters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Binds one statement of any kind. */
public final class CommandBinder {
  private final StatementContext context;

  public CommandBinder(BindContext session, Parameters parameters) {
    this.context = new StatementContext(session, parameters);
  }

  public Statement bindCommand(Command command) {
    return switch (command) {
      case Command.Utility utility -> utility.statement();
      case Command.Query query -> new Statement.Query(bindResult(query.query()));
      case Command.Explain explain ->
          new Statement.Explain(bindResult(explain.query()), explain.analyze());
      case Command.Insert insert -> new ModificationBinder(context).bindInsert(insert);
      case Command.Delete delete -> new ModificationBinder(context).bindDelete(delete);
      case Command.CopyFrom copy ->
          new CopyBinder(copy.options())
              .bindCopyFrom(
                  SchemaNames.resolveTable(context.getCatalog(), copy.table()), copy.columnNames());
      case Command.CopyTo copy ->
          new CopyBinder(copy.options()).bindCopyTo(bindResult(copy.query()));
      case Command.CreateTable create ->
          new TableBinder(context.getCatalog()).bindCreateTable(create);
      case Command.AddColumn add -> new TableBinder(context.getCatalog()).bindAddColumn(add);
      case Command.CreateView create -> bindCreateView(create);
      case Command.Drop drop -> {
        List<String> names = drop.names().stream().map(SchemaNames::getUserObjectName).toList();
        yield new Statement.ChangeCatalog(
            drop.views()
                ? new CatalogChange.DropViews(names, drop.ifExists(), drop.cascade())
                : new CatalogChange.DropTables(names, drop.ifExists(), drop.cascade()),
            List.of());
      }
    };
  }

  private QueryPlan bindResult(ParsedQuery parsed) {
    BoundQuery query = new QueryBinder(context).bindQuery(parsed, Scope.createRoot(null));
    return context.createQueryPlan(
        query.plan(),
        query.fields().stream()
            .map(field -> field.replaceValue(context.getCoercer().convertForOutput(field.value())))
            .toList());
  }

  private Statement bindCreateView(Command.CreateView create) {
    String name = SchemaNames.getUserObjectName(create.name());
    if (!context.getParameters().getTypes().isEmpty()) {
      throw createUnsupportedError("a parameter in a view", "Write the value in the query.");
    }
    BoundQuery query = new QueryBinder(context).bindQuery(create.query(), Scope.createRoot(null));
    if (create.columnNames().size() > query.fields().size()) {
      throw createError(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    List<Column> columns =
        Field.renameFields(query.fields(), create.columnNames(), name).stream()
            .map(
                field ->
                    new Column(
                        field.name(),
                        context.getCoercer().convertForOutput(field.getPlainValue()).type(),
                        true))
            .toList();
    View view = new View(name, columns, create.querySql(), context.getDependencyColumnCounts());
    SchemaNames.checkDistinctColumns(view.columnNames());
    if (create.orReplace()) {
      context.getCatalog().findView(name).ifPresent(existing -> checkReplacement(existing, view));
    }
    return new Statement.ChangeCatalog(
        new CatalogChange.CreateView(view, create.orReplace()), List.of());
  }

  /** Other views may read the existing columns, so a replacement can only add columns. */
  private void checkReplacement(View existing, View replacement) {
    for (int index = 0; index < existing.columns().size(); index++) {
      Column column = existing.columns().get(index);
      if (index >= replacement.columns().size()
          || !replacement.columns().get(index).name().equals(column.name())
          || !replacement.columns().get(index).type().toString().equals(column.type().toString())) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot drop, rename or change the type of view column \"%s\"".formatted(column.name()),
            "Drop the view, and create it again.");
      }
    }
    Set<String> reachable = new HashSet<>();
    List<String> pending = new ArrayList<>(replacement.dependencies());
    while (!pending.isEmpty()) {
      String name = pending.removeLast();
      if (reachable.add(name)) {
        context.getCatalog().findView(name).ifPresent(view -> pending.addAll(view.dependencies()));
      }
    }
    if (reachable.contains(existing.name())) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION, "view \"%s\" would depend on itself", existing.name());
    }
  }
}
