package dev.cohash.coordinator.monitoring;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.coordinator.history.HistorySelection;
import dev.cohash.metadata.MetadataService;
import dev.cohash.rpc.MessageTraffic;
import dev.cohash.rpc.Transport;
import dev.cohash.sql.context.SystemTable;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** The logs, views and metrics of one coordinator. Thread-safe. */
public final class Monitoring implements AutoCloseable {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final MetadataService metadata;
  private final LogFile logFile;
  private final QueryHistory history;
  private final QueryLog queryLog;
  private final BatchLog batchLog;
  private final CoordinatorPoller coordinators;
  private final QueryTotals totals;
  private final NodeMetricsPoller nodeMetrics;

  public Monitoring(
      MetadataService metadata,
      CoordinatorPoller coordinators,
      Transport transport,
      MessageTraffic traffic,
      Path logDirectory)
      throws IOException {
    this.metadata = metadata;
    this.coordinators = coordinators;
    totals = new QueryTotals(traffic);
    Metrics metrics = new Metrics(registry, totals);
    nodeMetrics = new NodeMetricsPoller(metadata, transport);
    ClusterMetrics.registerMetrics(
        registry,
        () -> HealthReport.pollProcesses(metadata::checkHealth, coordinators::pollCoordinators),
        nodeMetrics);
    logFile = new LogFile(logDirectory);
    history = new QueryHistory(logDirectory.resolve("history"));
    queryLog = new QueryLog(totals, metrics, logFile, history);
    batchLog = new BatchLog(metadata, metrics);
  }

  public PrometheusRegistry getRegistry() {
    return registry;
  }

  public QueryLog getQueryLog() {
    return queryLog;
  }

  public BatchLog getBatchLog() {
    return batchLog;
  }

  /**
   * Returns the views of schema {@code cohash} as {@code viewer}, who is the role {@code
   * loginRoleId} and acts as {@code role}, sees them.
   */
  public List<SystemTable> listViews(
      Viewer viewer,
      long loginRoleId,
      Role role,
      Catalog catalog,
      HistorySelection historySelection,
      Predicate<Table> canReadKey) {
    return ImmutableList.<SystemTable>builder()
        .addAll(ClusterViews.createViews(metadata, coordinators, totals))
        .add(ClusterViews.createSplitKeyView(metadata, canReadKey))
        .add(
            nodeMetrics.createView(),
            queryLog.createView(viewer),
            batchLog.createView(viewer, role, catalog))
        .add(LoadedFilesView.createView(metadata, role, catalog, historySelection))
        .add(queryLog.createRoundView(viewer), history.createView(loginRoleId))
        .build();
  }

  @Override
  public void close() {
    logFile.close();
    history.close();
  }
}
