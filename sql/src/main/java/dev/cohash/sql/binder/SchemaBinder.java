package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.error.SqlException;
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
    Role owner =
        create.owner() == null
            ? context.getAccess().getCurrentRole()
            : context.getAccess().resolveRole(create.owner());
    String name = requireNonNullElse(create.name(), owner.name());
    checkNewName(name);
    context.getAccess().checkWrite(new Requirement.MemberOf(owner.id()));
    return List.of(new CatalogChange.CreateSchema(name, create.ifNotExists(), owner.id()));
  }

  CatalogChange bindQuota(Command.SetSchemaQuota set) {
    context.getAccess().checkWrite(new Requirement.Superuser("changing a quota"));
    Long maxRowCount = Longs.tryParse(set.value());
    if (!set.optionName().equals("max_rows")
        || (maxRowCount == null ? !set.value().equals("off") : maxRowCount < 0)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid schema option %s = %s".formatted(set.optionName(), set.value()),
          "The only option is max_rows, which is off or a row count.");
    }
    return new CatalogChange.SetQuota(set.name(), maxRowCount);
  }

  @CanIgnoreReturnValue
  Securable resolveOwnedSchema(String name) {
    Securable schema = context.getResolver().resolveSchema(name);
    context.getAccess().checkWrite(new Requirement.OwnerOf(schema));
    return schema;
  }

  List<CatalogChange> bindRename(Command.RenameSchema rename) {
    resolveOwnedSchema(rename.name());
    checkNewName(rename.newName());
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(new CatalogChange.CopySchema(rename.name(), rename.newName()));
    for (RelationName name : context.getCatalog().listRelationNames(rename.name())) {
      changes.add(
          new AlterationBinder(context)
              .createRename(name, new RelationName(rename.newName(), name.localName())));
    }
    for (SqlFunction function : context.getCatalog().getSchema(rename.name()).functions()) {
      changes.add(new CatalogChange.DropFunction(function.getName()));
      changes.add(new CatalogChange.CreateFunction(function.withSchema(rename.newName()), false));
    }
    changes.add(new CatalogChange.DropSchema(rename.name(), false));
    return changes;
  }

  List<CatalogChange> bindDrop(Command.DropSchemas drop) {
    for (String name : drop.names()) {
      context.getResolver().checkUserSchema(name);
      context.getAccess().checkWrite(new Requirement.OwnerOf(new Securable.OfSchema(name)));
    }
    List<CatalogChange> changes = new ArrayList<>();
    if (drop.cascade()) {
      changes.addAll(
          dropRelations(
              drop.names().stream()
                  .flatMap(name -> context.getCatalog().listRelationNames(name).stream())
                  .toList(),
              true));
      changes.addAll(new FunctionBinder(context).dropFunctionsOf(drop.names(), true));
    }
    drop.names().forEach(name -> changes.add(new CatalogChange.DropSchema(name, drop.ifExists())));
    return changes;
  }

  /** Drops the views first, since no table depends on one. */
  List<CatalogChange> dropRelations(List<RelationName> names, boolean cascade) {
    Predicate<RelationName> isView = name -> context.getCatalog().findView(name).isPresent();
    return List.of(
        new CatalogChange.DropViews(names.stream().filter(isView).toList(), false, cascade),
        new CatalogChange.DropTables(
            names.stream().filter(isView.negate()).toList(), false, cascade));
  }

  private void checkNewName(String name) {
    context
        .getAccess()
        .checkWrite(Requirement.createGranted(new Securable.OfDatabase(), Privilege.CREATE));
    if (Schema.isReservedName(name)) {
      throw createError(SqlState.RESERVED_NAME, "schema name \"%s\" is reserved", name);
    }
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw createError(
          SqlState.INVALID_NAME, "a schema name must have 1 to %d characters", MAX_NAME_LENGTH);
    }
  }
}
