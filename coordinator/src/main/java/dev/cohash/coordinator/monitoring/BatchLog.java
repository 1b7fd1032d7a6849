package dev.cohash.coordinator.monitoring;

import static dev.cohash.coordinator.monitoring.ViewRows.createColumn;

import com.google.common.collect.EvictingQueue;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.history.HistoryAccess;
import dev.cohash.load.CommitRequest;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.LoadResult;
import dev.cohash.metadata.MetadataService;
import dev.cohash.sql.context.SystemTable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The most recent commits through one coordinator. Its view adds the batch ids that committed
 * through the others, of which the replicated metadata holds only the load version. Thread-safe.
 */
public final class BatchLog {
  private static final int MAX_RECORD_COUNT = 1000;

  /** 60 TB in batches of 1 GB, with a margin. */
  private static final int MAX_LISTED_BATCH_ID_COUNT = 100_000;

  private static final String COMMITTED = "committed";

  private record BatchRecord(
      @Nullable String batchId,
      @Nullable Long loadVersion,
      String state,
      String user,
      long roleId,
      Instant startedAt,
      double elapsedMillis,
      long rowCount,
      @Nullable String detail) {}

  private final MetadataService metadata;
  private final Metrics metrics;
  private final Queue<BatchRecord> records = EvictingQueue.create(MAX_RECORD_COUNT);

  BatchLog(MetadataService metadata, Metrics metrics) {
    this.metadata = metadata;
    this.metrics = metrics;
  }

  /** Commits {@code batch}, and records the outcome. */
  public LoadResult commitBatch(Role role, LoadBatch batch, CommitRequest request) {
    long startNanos = System.nanoTime();
    Long loadVersion = null;
    String state = "failed";
    String detail = null;
    try {
      LoadResult result = batch.commitTransaction(request);
      loadVersion = result.loadVersion();
      state = result.repeated() ? "repeated" : COMMITTED;
      return result;
    } catch (SqlException e) {
      state = e.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN ? "unknown" : state;
      detail = QueryLog.truncateText(e.getMessage());
      throw e;
    } finally {
      metrics.recordBatch(state, state.equals(COMMITTED) ? batch.getRowCount() : 0);
      addRecord(
          new BatchRecord(
              request.batchId(),
              loadVersion,
              state,
              role.name(),
              role.id(),
              ViewRows.getInstant(startNanos),
              ViewRows.getElapsedMillis(startNanos),
              batch.getRowCount(),
              detail));
    }
  }

  SystemTable createView(Viewer viewer, Role role, Catalog catalog) {
    return ViewRows.createView(
        "batches",
        () -> listRows(viewer, new HistoryAccess(role, catalog)),
        createColumn("batch_id", DataType.TEXT),
        createColumn("load_version", DataType.BIGINT),
        createColumn("state", DataType.TEXT),
        createColumn("user_name", DataType.TEXT),
        createColumn("started_at", DataType.TIMESTAMPTZ),
        createColumn("elapsed_ms", DataType.DOUBLE),
        createColumn("row_count", DataType.BIGINT),
        createColumn("detail", DataType.TEXT));
  }

  private List<List<?>> listRows(Viewer viewer, HistoryAccess access) {
    List<List<?>> rows = new ArrayList<>();
    Set<@Nullable String> listedIds = new HashSet<>();
    for (BatchRecord record : listRecords()) {
      if (record.state().equals(COMMITTED)) {
        listedIds.add(record.batchId());
      }
      rows.add(
          Arrays.<@Nullable Object>asList(
              record.batchId() != null && access.canReadBatchId(record.batchId())
                  ? record.batchId()
                  : null,
              record.loadVersion(),
              record.state(),
              record.user(),
              record.startedAt(),
              record.elapsedMillis(),
              record.rowCount(),
              viewer.filterText(record.roleId(), record.detail())));
    }
    metadata
        .listRecentBatches(MAX_LISTED_BATCH_ID_COUNT)
        .forEach(
            (batchId, batch) -> {
              if (!listedIds.contains(batchId) && access.canReadBatchId(batchId)) {
                rows.add(
                    Arrays.<@Nullable Object>asList(
                        batchId, batch.loadVersion(), COMMITTED, null, null, null, null, null));
              }
            });
    return rows;
  }

  private synchronized void addRecord(BatchRecord record) {
    records.add(record);
  }

  private synchronized List<BatchRecord> listRecords() {
    return List.copyOf(records);
  }
}
