package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.system.SystemCatalog;
import java.util.List;
import java.util.Optional;

/** Resolves the names of tables and views by the search path of one statement. */
record RelationResolver(SystemCatalog systemCatalog, Catalog catalog, AccessControl access) {
  Optional<RelationName> findRelation(QualifiedName name) {
    if (name.schemaName() != null) {
      access.checkWrite(Requirement.createUsage(name.schemaName()));
    }
    Optional<RelationName> relation = systemCatalog.findRelation(name);
    relation.ifPresent(found -> access.checkWrite(Requirement.createUsage(found.schemaName())));
    return relation;
  }

  RelationName resolveRelation(QualifiedName name) {
    return findRelation(name).orElseThrow(() -> createUndefinedError(name));
  }

  /** Resolves the table that a statement writes, which may be temporary. */
  Table resolveTarget(QualifiedName name) {
    RelationName resolved = resolveRelation(name);
    return systemCatalog
        .findTable(resolved)
        .filter(table -> resolved.isTemporary() && table.view() == null)
        .map(table -> TableBinder.createTemporaryTable(resolved, table.columns(), List.of()))
        .orElseGet(() -> getTable(resolved));
  }

  /** Resolves the target of {@code construct}, which temporary tables do not support. */
  Table resolvePermanentTarget(QualifiedName name, String construct) {
    RelationName resolved = resolveRelation(name);
    if (resolved.isTemporary()) {
      throw createUnsupportedError(
          construct + " on a temporary table", "Drop the table and create it again.");
    }
    return getTable(resolved);
  }

  /** Returns the name of a permanent relation that a statement creates. */
  RelationName resolveNewName(QualifiedName name) {
    String schemaName =
        findDefaultSchema(name)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_SCHEMA_NAME,
                        "no schema has been selected to create in",
                        "Qualify the name, or SET search_path to a schema that exists."));

    access.checkWrite(Requirement.createGranted(resolveSchema(schemaName), Privilege.CREATE));
    if (name.schemaName() == null) {
      access.checkWrite(Requirement.createUsage(schemaName));
    }
    return new RelationName(schemaName, name.name());
  }

  Securable resolveSchema(String name) {
    checkUserSchema(name);
    catalog.checkSchema(name);
    return new Securable.OfSchema(name);
  }

  /** Returns the schema of {@code name}, or else the first of the search path. */
  Optional<String> findDefaultSchema(QualifiedName name) {
    return Optional.ofNullable(name.schemaName())
        .or(() -> systemCatalog.listSchemas(false).stream().findFirst());
  }

  RelationName resolveTemporaryName(QualifiedName name) {
    access.checkWrite(Requirement.createGranted(new Securable.OfDatabase(), Privilege.TEMPORARY));
    if (name.schemaName() != null && !name.schemaName().equals(Schema.TEMPORARY)) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    return new RelationName(Schema.TEMPORARY, name.name());
  }

  /** Fails if {@code schemaName} is that of the temporary schema or of a system schema. */
  void checkUserSchema(String schemaName) {
    if (schemaName.equals(Schema.TEMPORARY)) {
      throw createUnsupportedError(
          "changing schema pg_temp", "Use CREATE TEMP TABLE or CREATE TEMP VIEW.");
    }
    if (Schema.isReservedName(schemaName) && systemCatalog.containsSchema(schemaName)) {
      throw createError(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"%s\" is a system schema",
          schemaName);
    }
  }

  private SqlException createUndefinedError(QualifiedName name) {
    List<String> searchedSchemas =
        name.schemaName() == null ? systemCatalog.listSchemas(false) : List.of(name.schemaName());
    List<RelationName> tableNames = Lists.transform(catalog.tables(), Table::name);
    Optional<RelationName> namesake =
        tableNames.stream().filter(other -> other.localName().equals(name.name())).findFirst();
    return new SqlException(
        SqlState.UNDEFINED_TABLE,
        "relation \"" + name + "\" does not exist",
        namesake.isPresent()
            ? "Schema \"%s\" has a table of that name.".formatted(namesake.get().schemaName())
            : Spelling.createHint(
                "table",
                name.name(),
                tableNames.stream()
                    .filter(other -> searchedSchemas.contains(other.schemaName()))
                    .map(RelationName::localName)
                    .toList()));
  }

  private Table getTable(RelationName name) {
    if (!name.isTemporary()) {
      checkUserSchema(name.schemaName());
    }
    return catalog
        .findTable(name)
        .orElseThrow(
            () -> createError(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a view, not a table", name));
  }
}
