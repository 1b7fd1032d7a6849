package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.TableStatistics;
import java.util.stream.IntStream;

/** Enforces {@link Schema#maxRowCount} in the log, so that concurrent batches cannot exceed it. */
final class SchemaQuotas {
  private SchemaQuotas() {}

  /** Fails with 53100 if a schema grows beyond its quota. One that is over it can still shrink. */
  static void checkGrowth(MetadataState previous, MetadataState next) {
    for (Schema schema : next.catalog().schemas()) {
      Long maxRowCount = schema.maxRowCount();
      if (maxRowCount == null) {
        continue;
      }
      long rowCount = countRows(next, schema);
      if (rowCount > maxRowCount && rowCount > countRows(previous, schema)) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "schema \"%s\" would have %d rows; its quota is %d"
                .formatted(schema.name(), rowCount, maxRowCount),
            "Nothing was stored. Remove rows or tables, or have an admin raise max_rows with ALTER SCHEMA.");
      }
    }
  }

  private static long countRows(MetadataState state, Schema schema) {
    long rowCount = 0;
    for (Table table : state.catalog().tables()) {
      if (table.name().schemaName().equals(schema.name())) {
        rowCount +=
            IntStream.range(
                    PartitionEntry.REPLICATED_PARTITION_INDEX, state.manifest().partitions().size())
                .mapToLong(
                    index ->
                        state
                            .manifest()
                            .getEntry(index)
                            .statistics()
                            .tables()
                            .getOrDefault(table.id(), TableStatistics.EMPTY)
                            .rowCount())
                .sum();
      }
    }
    return rowCount;
  }
}
