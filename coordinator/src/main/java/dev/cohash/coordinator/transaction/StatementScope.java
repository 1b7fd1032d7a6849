package dev.cohash.coordinator.transaction;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.sql.syntax.ParsedStatement;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The meaning of the table names in a write, for its digests. A resend may not be bindable.
 *
 * @param catalog as the transaction sees it before the statement
 * @param role the current one
 * @param schemaNames those of the search path, existing or not
 */
public record StatementScope(Catalog catalog, Role role, List<String> schemaNames) {
  Optional<Table> findTable(QualifiedName name) {
    return streamCandidates(name).flatMap(item -> catalog.findTable(item).stream()).findFirst();
  }

  /** Returns whether the table that {@code CREATE TABLE name} would create exists. */
  boolean containsNewTable(QualifiedName name) {
    return streamCandidates(name).findFirst().flatMap(catalog::findTable).isPresent();
  }

  /** Empty if the names of {@code statement} mean what they did before there were schemas. */
  String formatSearchPath(ParsedStatement statement) {
    List<String> userSchemas =
        schemaNames.stream().filter(name -> catalog.findSchema(name).isPresent()).toList();
    return !statement.usesSearchPath() || userSchemas.equals(List.of(Schema.PUBLIC))
        ? ""
        : userSchemas.toString();
  }

  private Stream<RelationName> streamCandidates(QualifiedName name) {
    return (name.schemaName() == null ? schemaNames : List.of(name.schemaName()))
        .stream()
            .filter(schemaName -> catalog.findSchema(schemaName).isPresent())
            .map(schemaName -> new RelationName(schemaName, name.name()));
  }
}
