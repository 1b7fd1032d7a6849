package dev.cohash.coordinator.transaction;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The meaning of the table names in a write, for its digests. A resend may not be bindable.
 *
 * @param catalog as the transaction sees it before the statement
 * @param role the current one
 * @param sessionUserName the role that logged in
 * @param schemaNames those of the search path, existing or not
 */
public record StatementScope(
    Catalog catalog, Role role, String sessionUserName, List<String> schemaNames) {
  Optional<Table> findTable(QualifiedName name) {
    return streamCandidates(name).flatMap(item -> catalog.findTable(item).stream()).findFirst();
  }

  /** Returns whether the table that {@code CREATE TABLE name} would create exists. */
  boolean containsNewTable(QualifiedName name) {
    return streamCandidates(name).findFirst().flatMap(catalog::findTable).isPresent();
  }

  boolean containsSchema(String name) {
    return catalog.findSchema(name).isPresent();
  }

  /** Returns {@code schemaNames} without the existing schemas that {@code role} may not use. */
  List<String> listUsableSchemaNames() {
    Authorizer authorizer = new Authorizer(catalog);
    return schemaNames.stream()
        .filter(
            name ->
                !containsSchema(name)
                    || authorizer.isSatisfied(role, Requirement.createUsage(name)))
        .toList();
  }

  private Stream<RelationName> streamCandidates(QualifiedName name) {
    return (name.schemaName() == null ? schemaNames : List.of(name.schemaName()))
        .stream()
            .filter(this::containsSchema)
            .map(schemaName -> new RelationName(schemaName, name.name()));
  }
}
