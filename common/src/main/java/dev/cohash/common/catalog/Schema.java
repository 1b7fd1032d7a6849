package dev.cohash.common.catalog;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** A namespace of tables and views. */
public record Schema(String name) {
  /** The schema with which a cluster starts. */
  public static final String PUBLIC = "public";

  public static final String SYSTEM = "pg_catalog";

  /** The schema of a session's temporary tables and views. */
  public static final String TEMPORARY = "pg_temp";

  /** Returns whether {@code name} is kept for relations that no catalog stores. */
  public static boolean isReservedName(String name) {
    return name.startsWith("pg_") || name.equals("information_schema") || name.equals("cohash");
  }

  public static SqlException createUndefinedError(String name) {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name));
  }
}
