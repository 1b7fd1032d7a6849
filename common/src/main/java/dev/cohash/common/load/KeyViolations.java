package dev.cohash.common.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/**
 * The errors of key checks, on a coordinator or a node. Each {@code row} is a {@link RowLocation}.
 */
public final class KeyViolations {
  private KeyViolations() {}

  /** Returns the error for a row whose primary key is taken, for {@code reason}. */
  public static SqlException createKeyConflict(
      Table table, ConflictAction onConflict, String row, String reason) {
    return switch (onConflict) {
      case REPLACE ->
          new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              row + ": the batch cannot update this row a second time: " + reason);
      case ERROR ->
          new SqlException(
              SqlState.UNIQUE_VIOLATION,
              "%s: duplicate key value violates unique constraint \"%s_pkey\": %s"
                  .formatted(row, table.name(), reason));
      case IGNORE ->
          new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              row
                  + ": could not serialize access: a concurrent batch inserted the key after ON CONFLICT DO NOTHING had counted the row; nothing was loaded");
    };
  }

  public static SqlException createMissingReference(Table referenced, String row) {
    return new SqlException(
        SqlState.FOREIGN_KEY_VIOLATION,
        "%s: the key violates a foreign key constraint: it is not present in table \"%s\""
            .formatted(row, referenced.name()));
  }

  /** Returns the error for a foreign key that held when the statement read the tables. */
  public static SqlException createConcurrentViolation(SqlException violation) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: after a concurrent batch, " + violation.getMessage(),
        "Nothing was loaded. Send the batch again.");
  }

  /** {@code key} describes the deleted key. */
  public static SqlException createRestrictedDeletion(Table table, String key, Table referencing) {
    return new SqlException(
        SqlState.FOREIGN_KEY_VIOLATION,
        "delete on table \"%s\" violates a foreign key constraint: %s is still referenced from table \"%s\""
            .formatted(table.name(), key, referencing.name()),
        "Delete the referencing rows first. To change a row, update it: it keeps the rows that reference it.");
  }

  public static SqlException createConcurrentWriteError(Table table) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: a concurrent batch may have written rows of table \"%s\" after this transaction had updated or deleted them"
            .formatted(table.name()),
        "Nothing was loaded. Send the batch again.");
  }
}
