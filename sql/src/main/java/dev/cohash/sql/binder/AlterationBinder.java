package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Binds ALTER TABLE and ALTER VIEW. */
record AlterationBinder(StatementContext context) {
  Statement bindAlterTable(Command.AlterTable alter) {
    String tag = alter.isView() ? "ALTER VIEW" : "ALTER TABLE";
    RelationResolver resolver = context.getResolver();
    if (alter.ifExists() && resolver.findRelation(alter.table()).isEmpty()) {
      return new Statement.ChangeCatalog(
          tag,
          new CatalogChange.Sequence(List.of()),
          List.of("relation \"%s\" does not exist, skipping".formatted(alter.table())));
    }
    RelationName relation = resolver.resolveRelation(alter.table());
    context.getAccess().checkOwnership(relation);
    List<Command.Alteration> actions =
        alter.alteration() instanceof Command.Alterations(List<Command.Alteration> several)
            ? several.stream()
                .sorted(Comparator.comparingInt(AlterationBinder::getPassIndex))
                .toList()
            : List.of(alter.alteration());
    List<CatalogChange> changes = new ArrayList<>();
    List<String> notices = new ArrayList<>();
    if (context.getCatalog().findView(relation).isPresent()) {
      actions.forEach(action -> changes.add(bindRelationChange(relation, action)));
    } else {
      Table table = resolver.resolvePermanentTarget(alter.table(), tag);
      if (alter.isView()) {
        throw createError(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a view", relation);
      }
      if (actions.stream().anyMatch(MigrationBinder::isMigration)) {
        return new MigrationBinder(context, table).bindActions(actions);
      }
      for (Command.Alteration action : actions) {
        if (action instanceof Command.DropColumn(String name, boolean ifExists)
            && ifExists
            && table.findColumnIndex(name).isEmpty()) {
          notices.add(
              "column \"%s\" of relation \"%s\" does not exist, skipping"
                  .formatted(name, relation));
        } else {
          changes.add(bindTableChange(table, action));
          table = updateColumnNames(table, changes.getLast());
        }
      }
    }
    return new Statement.ChangeCatalog(
        tag,
        changes.size() == 1 ? changes.getFirst() : new CatalogChange.Sequence(changes),
        notices);
  }

  /**
   * As in PostgreSQL, removals run first, then conversions, then additions, in whatever order they
   * are written.
   */
  private static int getPassIndex(Command.Alteration action) {
    return switch (action) {
      case Command.DropColumn _, Command.DropConstraint _ -> 0;
      case Command.SetNotNull set when !set.notNull() -> 0;
      case Command.SetDefault set when set.defaultSql() == null -> 0;
      case Command.SetType _ -> 1;
      case Command.AddColumn _ -> 2;
      case Command.SetOwner _ -> 4;
      default -> 3;
    };
  }

  /** Returns the table in which the actions after {@code change} resolve their columns. */
  private static Table updateColumnNames(Table table, CatalogChange change) {
    List<Column> columns = new ArrayList<>(table.columns());
    if (change instanceof CatalogChange.DropColumn(_, int index)) {
      columns.set(index, columns.get(index).asDropped());
    }
    if (change instanceof CatalogChange.AddColumn add
        && table.findColumnIndex(add.column().name()).isEmpty()) {
      columns.add(add.column());
    }
    return table.withColumns(columns, table.foreignKeys());
  }

  private CatalogChange bindTableChange(Table table, Command.Alteration action) {
    return switch (action) {
      case Command.AddColumn add -> bindAddColumn(table, add);
      case Command.DropColumn drop ->
          new CatalogChange.DropColumn(table.id(), resolveColumn(table, drop.name()));
      case Command.RenameColumn(String name, String newName) ->
          new CatalogChange.RenameColumn(table.id(), resolveColumn(table, name), newName);
      case Command.SetDefault set -> {
        int index = resolveColumn(table, set.columnName());
        Column column =
            new DefaultBinder(context).defineDefault(table.columns().get(index), set.defaultSql());
        yield new CatalogChange.SetDefault(table.id(), index, column.defaultValue());
      }
      default -> bindRelationChange(table.name(), action);
    };
  }

  /** Binds an alteration that applies to tables and views alike. */
  private CatalogChange bindRelationChange(RelationName name, Command.Alteration alteration) {
    return switch (alteration) {
      case Command.RenameTable(String newName) ->
          createRename(
              name,
              context.getResolver().resolveNewName(new QualifiedName(name.schemaName(), newName)));
      case Command.SetSchema(String schemaName) -> {
        RelationName newName =
            context.getResolver().resolveNewName(new QualifiedName(schemaName, name.localName()));
        yield newName.equals(name)
            ? new CatalogChange.CheckRelations(
                context.getCatalog().findTable(name).stream().toList(),
                context.getCatalog().findView(name).stream().toList())
            : createRename(name, newName);
      }
      case Command.SetOwner(RoleReference owner) ->
          new OwnershipBinder(context)
              .bindOwnerChange(List.of(new Securable.OfRelation(name)), owner);
      default ->
          throw createUnsupportedError(
              "changing a column of view \"%s\"".formatted(name),
              "Drop the view, and create it again.");
    };
  }

  CatalogChange createRename(RelationName name, RelationName newName) {
    return context
        .getCatalog()
        .findTable(name)
        .<CatalogChange>map(table -> new CatalogChange.RenameTable(table.id(), newName))
        .orElse(new CatalogChange.RenameView(name, newName));
  }

  /** The column is nullable until {@link MigrationBinder} has filled it. */
  CatalogChange bindAddColumn(Table table, Command.AddColumn add) {
    Limits.COLUMN_COUNT.checkCount(table.columns().size() + 1L);
    Column column = new TableBinder(context).bindColumn(add.column());
    return new CatalogChange.AddColumn(table.id(), column.withNullable(true), add.ifNotExists());
  }

  static int resolveColumn(Table table, String name) {
    return SchemaNames.resolveColumns(table, List.of(name)).getFirst();
  }
}
