package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;
import java.util.List;

/** Binds ALTER TABLE. */
record AlterationBinder(StatementContext context) {
  Statement bindAlterTable(Command.AlterTable alter) {
    if (alter.ifExists()
        && context.findTemporaryTable(alter.table()).isEmpty()
        && context.getCatalog().findTable(alter.table().name()).isEmpty()) {
      return skipChange("relation \"%s\" does not exist".formatted(alter.table()));
    }
    Table table = context.resolvePermanentTarget(alter.table(), "ALTER TABLE");
    if (alter.alteration() instanceof Command.DropColumn(String name, boolean ifExists)
        && ifExists
        && table.findColumnIndex(name).isEmpty()) {
      return skipChange(
          "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()));
    }
    CatalogChange change =
        switch (alter.alteration()) {
          case Command.AddColumn add -> bindAddColumn(table, add);
          case Command.DropColumn drop ->
              new CatalogChange.DropColumn(table.id(), resolveColumn(table, drop.name()));
          case Command.RenameTable(String newName) ->
              new CatalogChange.RenameTable(table.id(), newName);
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
    return new Statement.ChangeCatalog(change, List.of());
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

  private static Statement skipChange(String reason) {
    return new Statement.ChangeCatalog(
        new CatalogChange.Sequence(List.of()), List.of(reason + ", skipping"));
  }
}
