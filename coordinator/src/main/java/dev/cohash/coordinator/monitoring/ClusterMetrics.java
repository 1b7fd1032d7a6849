package dev.cohash.coordinator.monitoring;

import com.google.common.base.Suppliers;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.cluster.ClusterHealth.NodeStatus;
import dev.cohash.rpc.cluster.NodeMetrics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The Prometheus metrics that describe the cluster and each of its data nodes. */
final class ClusterMetrics {
  private static final String NODE_LABEL = "node_id";

  private final PrometheusRegistry registry;
  private final Supplier<HealthReport> latestReport;
  private final NodeMetricsPoller poller;

  private ClusterMetrics(
      PrometheusRegistry registry, Supplier<HealthReport> reportPoller, NodeMetricsPoller poller) {
    this.registry = registry;
    latestReport =
        Suppliers.memoizeWithExpiration(reportPoller::get, NodeMetricsPoller.POLL_LIFETIME);
    this.poller = poller;
  }

  static void registerMetrics(
      PrometheusRegistry registry, Supplier<HealthReport> reportPoller, NodeMetricsPoller poller) {
    ClusterMetrics metrics = new ClusterMetrics(registry, reportPoller, poller);
    metrics.addClusterMetrics();
    metrics.addZoneAndCoordinatorMetrics();
    metrics.addNodeMetrics();
  }

  private void addClusterMetrics() {
    addClusterGauge(
        "cohash_quorum_available",
        "1 if a quorum of coordinators responds.",
        status -> status.quorumAvailable() ? 1 : 0);
    addClusterGauge("cohash_load_version", "The latest load version.", ClusterHealth::loadVersion);
    addClusterGauge("cohash_partitions", "All partitions.", ClusterHealth::partitionCount);
    addClusterGauge(
        "cohash_healthy_partitions",
        "Partitions with their full count of current replicas.",
        ClusterHealth::healthyPartitionCount);
    addClusterGauge(
        "cohash_unavailable_partitions",
        "Partitions without a current replica.",
        ClusterHealth::getUnavailablePartitionCount);
    addClusterGauge("cohash_nodes", "Registered data nodes.", status -> status.nodes().size());
    addClusterGauge(
        "cohash_reachable_nodes",
        "Data nodes that respond.",
        status -> status.nodes().stream().filter(NodeStatus::reachable).count());
  }

  private void addZoneAndCoordinatorMetrics() {
    addReportGauge("cohash_zones", "Zones that have data nodes.", HealthReport::countNodeZones);
    addReportGauge(
        "cohash_zone_loss_survivable",
        "1 if exact answers and loads would continue after the loss of any one zone.",
        report -> report.findZoneLossRisk().isEmpty() ? 1 : 0);
    addClusterGauge(
        "cohash_misplaced_partitions",
        "Partitions that have yet to move to a second zone or rack.",
        ClusterHealth::misplacedPartitionCount);
    addReportGauge(
        "cohash_coordinators", "All coordinators.", report -> report.coordinators().size());
    addReportGauge(
        "cohash_reachable_coordinators",
        "Coordinators that respond.",
        HealthReport::countReachableCoordinators);
  }

  private void addClusterGauge(String name, String help, ToDoubleFunction<ClusterHealth> reader) {
    addReportGauge(name, help, report -> reader.applyAsDouble(report.health()));
  }

  private void addReportGauge(String name, String help, ToDoubleFunction<HealthReport> reader) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(reader.applyAsDouble(latestReport.get())))
        .register(registry);
  }

  private void addNodeMetrics() {
    addStatusGauge(
        "cohash_node_reachable", "1 if the node responds.", node -> node.reachable() ? 1 : 0);
    addStatusGauge(
        "cohash_node_replicas", "Replicas placed on the node.", NodeStatus::replicaCount);
    addStatusGauge(
        "cohash_node_current_replicas",
        "Replicas at the latest load version.",
        NodeStatus::currentReplicaCount);
    addResourceGauge(
        "cohash_node_uptime_seconds", "Time since the node started.", NodeMetrics::uptimeSeconds);
    addResourceGauge(
        "cohash_node_heap_used_bytes",
        "Heap in use, garbage included.",
        NodeMetrics::heapUsedBytes);
    addResourceGauge("cohash_node_heap_max_bytes", "The heap limit.", NodeMetrics::heapMaxBytes);
    addResourceGauge(
        "cohash_node_disk_available_bytes",
        "Free space for the data directory.",
        NodeMetrics::diskAvailableBytes);
    addResourceGauge(
        "cohash_node_disk_size_bytes", "The size of its file system.", NodeMetrics::diskSizeBytes);
    addResourceGauge(
        "cohash_node_spill_bytes", "The size of its spill files.", NodeMetrics::spillBytes);
    CounterWithCallback.builder()
        .name("cohash_node_spill_written_bytes_total")
        .help("Bytes that queries wrote to spill files.")
        .labelNames(NODE_LABEL)
        .callback(callback -> reportResource(NodeMetrics::spillWrittenBytes, callback::call))
        .register(registry);
    CounterWithCallback.builder()
        .name("cohash_node_cpu_seconds_total")
        .help("CPU time of the node's process.")
        .labelNames(NODE_LABEL)
        .callback(callback -> reportResource(NodeMetrics::cpuSeconds, callback::call))
        .register(registry);
  }

  private void addStatusGauge(String name, String help, ToDoubleFunction<NodeStatus> reader) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(NODE_LABEL)
        .callback(
            callback ->
                latestReport
                    .get()
                    .health()
                    .nodes()
                    .forEach(
                        node ->
                            callback.call(
                                reader.applyAsDouble(node), String.valueOf(node.nodeId()))))
        .register(registry);
  }

  private void addResourceGauge(String name, String help, ToDoubleFunction<NodeMetrics> reader) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(NODE_LABEL)
        .callback(callback -> reportResource(reader, callback))
        .register(registry);
  }

  private void reportResource(
      ToDoubleFunction<NodeMetrics> reader, GaugeWithCallback.Callback callback) {
    poller
        .getMetrics()
        .forEach(
            (nodeId, metrics) -> callback.call(reader.applyAsDouble(metrics), nodeId.toString()));
  }
}
