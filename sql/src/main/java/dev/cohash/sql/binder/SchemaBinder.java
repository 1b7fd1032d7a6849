package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Binds CREATE, ALTER and DROP SCHEMA. What happens to the tables of a schema becomes ordinary
 * changes of those tables, so the same checks protect concurrent writes.
 */
record SchemaBinder(StatementContext context) {
  private static final int MAX_NAME_LENGTH = 63;

  List<CatalogChange> bindCreation(Command.CreateSchema create) {
    checkNewName(create.name());
    return List.of(new CatalogChange.CreateSchema(create.name(), create.ifNotExists()));
  }

  List<CatalogChange> bindRename(Command.RenameSchema rename) {
    context.getResolver().checkUserSchema(rename.name());
    context.getCatalog().checkSchema(rename.name());
    checkNewName(rename.newName());
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(new CatalogChange.CreateSchema(rename.newName(), false));
    for (RelationName name : context.getCatalog().listRelationNames(rename.name())) {
      changes.add(
          new AlterationBinder(context)
              .createRename(name, new RelationName(rename.newName(), name.localName())));
    }
    changes.add(new CatalogChange.DropSchema(rename.name(), false));
    return changes;
  }

  List<CatalogChange> bindDrop(Command.DropSchemas drop) {
    drop.names().forEach(context.getResolver()::checkUserSchema);
    List<CatalogChange> changes = new ArrayList<>();
    if (drop.cascade()) {
      changes.addAll(
          dropRelations(
              drop.names().stream()
                  .flatMap(name -> context.getCatalog().listRelationNames(name).stream())
                  .toList(),
              true));
    }
    drop.names().forEach(name -> changes.add(new CatalogChange.DropSchema(name, drop.ifExists())));
    return changes;
  }

  /** Drops the views first, since no table depends on one. */
  private List<CatalogChange> dropRelations(List<RelationName> names, boolean cascade) {
    Predicate<RelationName> isView = name -> context.getCatalog().findView(name).isPresent();
    return List.of(
        new CatalogChange.DropViews(names.stream().filter(isView).toList(), false, cascade),
        new CatalogChange.DropTables(
            names.stream().filter(isView.negate()).toList(), false, cascade));
  }

  private static void checkNewName(String name) {
    if (Schema.isReservedName(name)) {
      throw createError(SqlState.RESERVED_NAME, "schema name \"%s\" is reserved", name);
    }
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw createError(
          SqlState.INVALID_NAME, "a schema name must have 1 to %d characters", MAX_NAME_LENGTH);
    }
  }
}
