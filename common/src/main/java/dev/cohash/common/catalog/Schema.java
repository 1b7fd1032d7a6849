package dev.cohash.common.catalog;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A namespace of tables, views and functions.
 *
 * @param maxRowCount the quota on the rows of all its tables, or null
 * @param id tells this schema from others that had its name; null if it has had that name since the
 *     cluster's creation, or since format 4
 */
public record Schema(
    String name, @Nullable Long maxRowCount, List<SqlFunction> functions, @Nullable Long id) {
  /** The schema with which a cluster starts. */
  public static final String PUBLIC = "public";

  public static final String SYSTEM = "pg_catalog";

  /** The schema of a session's temporary tables and views. */
  public static final String TEMPORARY = "pg_temp";

  public Schema(
      String name,
      @Nullable Long maxRowCount,
      @Nullable List<SqlFunction> functions,
      @Nullable Long id) {
    this.name = name;
    this.maxRowCount = maxRowCount;
    this.functions = functions == null ? List.of() : List.copyOf(functions);
    this.id = id;
  }

  public Schema(String name, @Nullable Long maxRowCount) {
    this(name, maxRowCount, List.of(), null);
  }

  public Schema withFunctions(List<SqlFunction> newFunctions) {
    return new Schema(name, maxRowCount, newFunctions, id);
  }

  public Schema withQuota(@Nullable Long newMaxRowCount) {
    return new Schema(name, newMaxRowCount, functions, id);
  }

  /** Returns whether {@code name} is kept for relations that no catalog stores. */
  public static boolean isReservedName(String name) {
    return name.startsWith("pg_") || name.equals("information_schema") || name.equals("cohash");
  }

  public static SqlException createUndefinedError(String name) {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name));
  }
}
