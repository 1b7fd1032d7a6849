package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CheckConstraint;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.commit.FileJob;
import dev.cohash.metadata.commit.FileSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Bounds the metadata by a coordinator's heap, which holds all of it. A log entry records the heap
 * of the coordinator that submitted it, so all coordinators decide alike, and again on a replay.
 * The estimates are part of that decision, and so of the format. Only growth is refused: a state
 * that is already past a limit stays readable, and can shrink.
 */
public record StateLimits(long heapByteCount) {
  /** For the entries of format versions 1 and 2, which were accepted at any size. */
  public static final StateLimits NONE = new StateLimits(Long.MAX_VALUE);

  public static final StateLimits LOCAL = new StateLimits(Runtime.getRuntime().maxMemory());

  /** Leaves room for the query memory pool, earlier manifests, and the encoding for a backup. */
  private static final int MANIFEST_HEAP_DIVISOR = 6;

  /** A commit has about six copies of its statistics in the heap, as objects and as bytes. */
  private static final int BATCH_HEAP_DIVISOR = 16;

  private static final int CATALOG_HEAP_DIVISOR = 8;
  private static final int BATCH_IDS_HEAP_DIVISOR = 3;

  /** A restore has three copies of the encoding in the heap, and the larger decoded state. */
  private static final int BACKUP_HEAP_DIVISOR = 5;

  private static final int COLUMN_STATISTICS_BYTES = 60;
  private static final int OBJECT_BYTES = 120;
  private static final int STRING_BYTES = 40;

  public static long estimateBytes(PartitionStatistics statistics) {
    return (long) OBJECT_BYTES * statistics.tables().size()
        + (long) COLUMN_STATISTICS_BYTES * StatisticsCodec.countColumns(statistics);
  }

  /** Returns about the heap of a committed batch's id and digest. */
  static long estimateBatchBytes(String batchId) {
    return OBJECT_BYTES + STRING_BYTES + estimateBytes(batchId);
  }

  /** Returns about the heap of an entry of the load history. */
  static long estimateLoadBytes(FileJob job, FileSet fileSet) {
    return 2L * OBJECT_BYTES
        + estimateBytes(job.label())
        + estimateBytes(fileSet.location())
        + (long) STRING_BYTES * fileSet.partitionHashes().size()
        + fileSet.files().getByteCount();
  }

  /** {@code byteCount} is the sum of {@link #estimateBytes} over the partitions of a batch. */
  public void checkBatchStatistics(long byteCount) {
    checkBytes(
        "the statistics of the batch",
        byteCount,
        BATCH_HEAP_DIVISOR,
        "Load fewer tables in one batch, or give the coordinators a larger heap.");
  }

  public void checkBackup(long metadataByteCount) {
    checkBytes(
        "the metadata of the backup",
        metadataByteCount,
        BACKUP_HEAP_DIVISOR,
        "Give the coordinators a larger heap.");
  }

  void checkBatchIds(long previousByteCount, long byteCount) {
    if (byteCount > previousByteCount) {
      checkBytes(
          "the ids of the committed batches and the load history",
          byteCount,
          BATCH_IDS_HEAP_DIVISOR,
          "Give the coordinators a larger heap, or drop unused tables that have loaded files.");
    }
  }

  @SuppressWarnings("ReferenceEquality") // A state shares the unchanged parts of its predecessor.
  void checkGrowth(MetadataState previous, MetadataState next, int formatVersion) {
    new SchemaQuotas(formatVersion).checkGrowth(previous, next);
    if (next.catalog() != previous.catalog()) {
      checkGrowth(
          "the definitions of tables, views and roles",
          () -> estimateBytes(previous.catalog()),
          estimateBytes(next.catalog()),
          CATALOG_HEAP_DIVISOR);
    }
    if (next.manifest() != previous.manifest()) {
      checkGrowth(
          "the statistics of all tables in all partitions",
          () -> estimateBytes(previous.manifest()),
          estimateBytes(next.manifest()),
          MANIFEST_HEAP_DIVISOR);
      checkRowCounts(next.manifest(), next.catalog());
    }
  }

  private void checkGrowth(
      String subject, LongSupplier previousByteCount, long byteCount, int heapDivisor) {
    if (byteCount > heapByteCount / heapDivisor && byteCount > previousByteCount.getAsLong()) {
      checkBytes(
          subject,
          byteCount,
          heapDivisor,
          "Drop unused tables or views, or give the coordinators a larger heap.");
    }
  }

  private void checkBytes(String subject, long byteCount, int heapDivisor, String hint) {
    if (byteCount > heapByteCount / heapDivisor) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s would take %d bytes; the limit is %d, 1/%d of the coordinator's heap"
              .formatted(subject, byteCount, heapByteCount / heapDivisor, heapDivisor),
          hint);
    }
  }

  /** A node numbers the rows of a table in a partition with 32-bit ordinals. */
  private void checkRowCounts(Manifest manifest, Catalog catalog) {
    if (equals(NONE)) {
      return;
    }
    for (int index = PartitionEntry.REPLICATED_PARTITION_INDEX;
        index < manifest.partitions().size();
        index++) {
      for (Map.Entry<Integer, TableStatistics> table :
          manifest.getEntry(index).statistics().tables().entrySet()) {
        if (table.getValue().rowCount() > Integer.MAX_VALUE) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "table \"%s\" would have %d rows in partition %d; the limit is %d"
                  .formatted(
                      catalog.getTable(table.getKey()).name(),
                      table.getValue().rowCount(),
                      index,
                      Integer.MAX_VALUE));
        }
      }
    }
  }

  private static long estimateBytes(Manifest manifest) {
    return estimateBytes(manifest.replicated().statistics())
        + manifest.partitions().stream().mapToLong(entry -> estimateBytes(entry.statistics())).sum()
        + manifest.splitRows().values().stream().mapToLong(StateLimits::estimateBytes).sum();
  }

  /** Counts values, since the capacity of a batch's arrays may differ between coordinators. */
  private static long estimateBytes(Batch rows) {
    return rows.toBytes().length;
  }

  private static long estimateBytes(Catalog catalog) {
    long byteCount = Character.BYTES * SavedQueryEditor.countChars(catalog.savedQueries());
    for (Table table : catalog.tables()) {
      byteCount +=
          OBJECT_BYTES + estimateBytes(table.name().toString()) + estimateBytes(table.columns());
      for (CheckConstraint check : table.checks()) {
        byteCount += OBJECT_BYTES + estimateBytes(check.toString());
      }
    }
    for (View view : catalog.views()) {
      byteCount +=
          OBJECT_BYTES + estimateBytes(view.name().toString()) + estimateBytes(view.columns());
      byteCount += estimateBytes(view.querySql()) + OBJECT_BYTES * (long) view.functions().size();
      byteCount += view.constantIds() == null ? 0 : OBJECT_BYTES * (long) view.constantIds().size();
      byteCount +=
          view.listDependencyNames().stream()
              .map(RelationName::toString)
              .mapToLong(StateLimits::estimateBytes)
              .sum();
    }
    for (Schema schema : catalog.schemas()) {
      for (SqlFunction function : schema.functions()) {
        byteCount += OBJECT_BYTES + estimateBytes(function.toString());
      }
    }
    for (Acl acl : catalog.acls()) {
      // Formats 1 to 3 did not count the grants that their relations now have.
      byteCount +=
          STRING_BYTES * acl.grants().stream().filter(grant -> grant.granteeId() > 0).count();
    }
    for (Comment comment : catalog.comments()) {
      byteCount +=
          OBJECT_BYTES + estimateBytes(comment.object().toString()) + estimateBytes(comment.text());
    }
    for (Role role : catalog.roles()) {
      byteCount += 2 * OBJECT_BYTES + estimateBytes(role.name());
      // Formats 1 to 3 did not count the memberships of built-in roles that their roles now have.
      byteCount +=
          STRING_BYTES * role.memberships().stream().filter(item -> item.roleId() > 0).count();
      byteCount += role.settings().values().stream().mapToLong(StateLimits::estimateBytes).sum();
    }
    return byteCount;
  }

  private static long estimateBytes(List<Column> columns) {
    long byteCount = 0;
    for (Column column : columns) {
      Column.Default defaultValue = column.defaultValue();
      byteCount += OBJECT_BYTES / 2 + estimateBytes(column.name());
      byteCount +=
          defaultValue == null ? 0 : OBJECT_BYTES + estimateBytes(defaultValue.expressionSql());
    }
    return byteCount;
  }

  private static long estimateBytes(String text) {
    return STRING_BYTES + (long) Character.BYTES * text.length();
  }
}
