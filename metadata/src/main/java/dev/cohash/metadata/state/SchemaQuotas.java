package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enforces {@link Schema#maxRowCount} in the log, so that concurrent batches cannot exceed it. */
record SchemaQuotas(int formatVersion) {
  /** Fails with 53100 if a schema grows beyond its quota. One that is over it can still shrink. */
  void checkGrowth(MetadataState previous, MetadataState next) {
    for (Schema schema : next.catalog().schemas()) {
      Long maxRowCount = schema.maxRowCount();
      if (maxRowCount == null) {
        continue;
      }
      long rowCount = countRows(next, schema.name());
      if (rowCount > maxRowCount
          && rowCount > countRows(previous, findPreviousName(schema, previous, next))) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "schema \"%s\" would have %d rows; its quota is %d"
                .formatted(schema.name(), rowCount, maxRowCount),
            "Nothing was stored. Remove rows or tables, or have an admin raise max_rows with ALTER SCHEMA.");
      }
    }
  }

  /** A renamed schema is a new one with the tables and the quota of one that no longer exists. */
  private String findPreviousName(Schema schema, MetadataState previous, MetadataState next) {
    if (formatVersion < 5 || previous.catalog().findSchema(schema.name()).isPresent()) {
      return schema.name();
    }
    Set<Integer> tableIds =
        streamTables(next, schema.name()).map(Table::id).collect(Collectors.toSet());
    return previous.catalog().schemas().stream()
        .filter(other -> Objects.equals(other.maxRowCount(), schema.maxRowCount()))
        .map(Schema::name)
        .filter(name -> next.catalog().findSchema(name).isEmpty())
        .filter(name -> streamTables(previous, name).map(Table::id).anyMatch(tableIds::contains))
        .findFirst()
        .orElse(schema.name());
  }

  /** Before format version 5, each copy of the row of a split key counted. */
  private long countRows(MetadataState state, String schemaName) {
    return streamTables(state, schemaName)
        .mapToLong(
            table ->
                formatVersion < 5
                    ? state.manifest().countStoredRows(table.id())
                    : state.manifest().countLogicalRows(table))
        .sum();
  }

  private static Stream<Table> streamTables(MetadataState state, String schemaName) {
    return state.catalog().tables().stream()
        .filter(table -> table.name().schemaName().equals(schemaName));
  }
}
