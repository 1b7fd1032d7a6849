package dev.cohash.sql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a relation, function or type, with its schema if the text gives one. */
public record QualifiedName(@Nullable String schemaName, String name) {
  @Override
  public String toString() {
    return schemaName == null ? name : schemaName + "." + name;
  }
}
