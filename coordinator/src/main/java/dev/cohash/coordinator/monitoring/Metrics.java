package dev.cohash.coordinator.monitoring;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The Prometheus metrics of one coordinator's process and work. No label holds a user's text. */
final class Metrics {
  private final PrometheusRegistry registry;
  private final Histogram queryDuration;
  private final Gauge runningQueries;
  private final Counter batches;
  private final Counter loadedRows;

  Metrics(PrometheusRegistry registry, QueryTotals totals) {
    this.registry = registry;
    queryDuration =
        Histogram.builder()
            .name("cohash_query_duration_seconds")
            .help("Time from the receipt of a query to its answer or error.")
            .labelNames("state")
            .classicOnly()
            .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 3, 10, 60)
            .register(registry);
    List.of("exact", "approximate", "failed").forEach(queryDuration::initLabelValues);
    runningQueries =
        Gauge.builder().name("cohash_running_queries").help("Running queries.").register(registry);
    batches =
        Counter.builder()
            .name("cohash_batches_total")
            .help("Commits of load batches.")
            .labelNames("state")
            .register(registry);
    List.of("committed", "repeated", "failed", "unknown").forEach(batches::initLabelValues);
    loadedRows =
        Counter.builder()
            .name("cohash_loaded_rows_total")
            .help("Rows of committed batches.")
            .register(registry);
    addCounter(
        "cohash_partition_requests_total",
        "Partitions that the rounds of answered queries needed.",
        totals.requestedPartitionCount);
    addCounter(
        "cohash_partition_executions_total",
        "Partition executions, including hedges and retries.",
        totals.executionCount);
    addCounter("cohash_hedges_total", "Executions on a second replica.", totals.hedgeCount);
    addCounter(
        "cohash_query_sent_bytes_total",
        "Query messages to the nodes.",
        totals.traffic.sentBytes());
    addCounter(
        "cohash_query_received_bytes_total",
        "Query messages from the nodes.",
        totals.traffic.receivedBytes());
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  void recordQuery(QueryRecord record) {
    queryDuration.labelValues(record.state()).observe(record.elapsedMs() / 1000);
  }

  void setRunningQueryCount(int queryCount) {
    runningQueries.set(queryCount);
  }

  void recordBatch(String state, long committedRowCount) {
    batches.labelValues(state).inc();
    loadedRows.inc(committedRowCount);
  }

  private void addCounter(String name, String help, LongAdder total) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(total.doubleValue()))
        .register(registry);
  }
}
