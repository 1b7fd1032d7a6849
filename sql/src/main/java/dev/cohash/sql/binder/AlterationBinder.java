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
import java.util.List;

/** Binds ALTER TABLE and ALTER VIEW. */
record AlterationBinder(StatementContext context) {
  Statement bindAlterTable(Command.AlterTable alter) {
    String tag = alter.isView() ? "ALTER VIEW" : "ALTER TABLE";
    RelationResolver resolver = context.getResolver();
    if (alter.ifExists() && resolver.findRelation(alter.table()).isEmpty()) {
      return skipChange(tag, "relation \"%s\" does not exist".formatted(alter.table()));
    }
    RelationName relation = resolver.resolveRelation(alter.table());
    context.getAccess().checkOwnership(relation);
    if (context.getCatalog().findView(relation).isPresent()) {
      return new Statement.ChangeCatalog(
          tag, bindRelationChange(relation, alter.alteration()), List.of());
    }
    Table table = resolver.resolvePermanentTarget(alter.table(), tag);
    if (alter.isView()) {
      throw createError(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a view", relation);
    }
    if (alter.alteration() instanceof Command.DropColumn(String name, boolean ifExists)
        && ifExists
        && table.findColumnIndex(name).isEmpty()) {
      return skipChange(
          tag, "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()));
    }
    CatalogChange change =
        switch (alter.alteration()) {
          case Command.AddColumn add -> bindAddColumn(table, add);
          case Command.DropColumn drop ->
              new CatalogChange.DropColumn(table.id(), resolveColumn(table, drop.name()));
          case Command.RenameTable _, Command.SetSchema _, Command.SetOwner _ ->
              bindRelationChange(relation, alter.alteration());
          case Command.RenameColumn(String name, String newName) ->
              new CatalogChange.RenameColumn(table.id(), resolveColumn(table, name), newName);
          case Command.SetDefault set -> {
            int index = resolveColumn(table, set.columnName());
            Column column =
                new DefaultBinder(context)
                    .defineDefault(table.columns().get(index), set.defaultSql());
            yield new CatalogChange.SetDefault(table.id(), index, column.defaultValue());
          }
        };
    return new Statement.ChangeCatalog(tag, change, List.of());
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
            ? new CatalogChange.Sequence(List.of())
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

  private CatalogChange bindAddColumn(Table table, Command.AddColumn add) {
    Limits.COLUMN_COUNT.checkCount(table.columns().size() + 1L);
    if (add.column().notNull() || add.column().defaultSql() != null) {
      throw createUnsupportedError(
          "adding a column with NOT NULL or a DEFAULT",
          "Existing rows read the new column as NULL. Fill it with UPDATE, and use ALTER COLUMN ... SET DEFAULT.");
    }
    return new CatalogChange.AddColumn(
        table.id(),
        new TableBinder(context).bindColumn(add.column(), false, false),
        add.ifNotExists());
  }

  private static int resolveColumn(Table table, String name) {
    return SchemaNames.resolveColumns(table, List.of(name)).getFirst();
  }

  private static Statement skipChange(String tag, String reason) {
    return new Statement.ChangeCatalog(
        tag, new CatalogChange.Sequence(List.of()), List.of(reason + ", skipping"));
  }
}
