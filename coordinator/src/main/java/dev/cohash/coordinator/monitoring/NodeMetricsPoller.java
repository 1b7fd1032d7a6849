package dev.cohash.coordinator.monitoring;

import static dev.cohash.coordinator.monitoring.ViewRows.createColumn;

import com.google.common.base.Suppliers;
import dev.cohash.common.type.DataType;
import dev.cohash.metadata.MetadataService;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeMetrics;
import dev.cohash.rpc.cluster.NodeMetrics.MachineTimes;
import dev.cohash.sql.context.SystemTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the resource use of the data nodes. Thread-safe. */
final class NodeMetricsPoller {
  /** Callers in quick succession share a poll, as do the metrics of one scrape. */
  static final Duration POLL_LIFETIME = Duration.ofSeconds(5);

  /** Fits into the default deadline after a statement has waited 1 s for a quorum. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(1500);

  /** Thousands of responses at once would delay the queries on the event loop. */
  private static final Duration REQUEST_INTERVAL = Duration.ofNanos(250_000);

  private final Supplier<Map<Integer, NodeMetrics>> latestPoll;

  NodeMetricsPoller(MetadataService metadata, Transport transport) {
    latestPoll =
        Suppliers.memoizeWithExpiration(
            () -> pollNodes(metadata.getLastKnownState(), transport), POLL_LIFETIME);
  }

  /** Returns by node id the metrics of the nodes that responded to a recent poll. */
  Map<Integer, NodeMetrics> getMetrics() {
    return latestPoll.get();
  }

  SystemTable createView() {
    return ViewRows.createView(
        "node_metrics",
        () -> getMetrics().entrySet().stream().map(NodeMetricsPoller::createRow).toList(),
        createColumn("node_id", DataType.BIGINT),
        createColumn("uptime_seconds", DataType.BIGINT),
        createColumn("cpu_seconds", DataType.DOUBLE),
        createColumn("heap_used_bytes", DataType.BIGINT),
        createColumn("heap_max_bytes", DataType.BIGINT),
        createColumn("disk_available_bytes", DataType.BIGINT),
        createColumn("disk_size_bytes", DataType.BIGINT),
        createColumn("machine_core_count", DataType.BIGINT),
        createColumn("machine_user_seconds", DataType.DOUBLE),
        createColumn("machine_system_seconds", DataType.DOUBLE),
        createColumn("machine_iowait_seconds", DataType.DOUBLE),
        createColumn("machine_steal_seconds", DataType.DOUBLE),
        createColumn("machine_idle_seconds", DataType.DOUBLE));
  }

  private static Map<Integer, NodeMetrics> pollNodes(ClusterState state, Transport transport) {
    AtomicInteger requestCount = new AtomicInteger();
    Function<Integer, CompletableFuture<NodeMetrics>> pollNode =
        nodeId ->
            Futures.createDelay(
                    transport.getEventLoop(),
                    REQUEST_INTERVAL.multipliedBy(requestCount.getAndIncrement()))
                .thenCompose(
                    _ ->
                        transport.sendRequest(
                            state.getNode(nodeId).getAddress(),
                            new NodeMetrics.Read(),
                            REQUEST_TIMEOUT));
    return new TreeMap<>(
        Futures.awaitResult(Futures.collectSuccesses(state.nodes().keySet(), pollNode)));
  }

  private static List<?> createRow(Map.Entry<Integer, NodeMetrics> entry) {
    NodeMetrics metrics = entry.getValue();
    Optional<MachineTimes> machine = Optional.ofNullable(metrics.machine());
    return Arrays.<@Nullable Object>asList(
        entry.getKey().longValue(),
        metrics.uptimeSeconds(),
        metrics.cpuSeconds(),
        metrics.heapUsedBytes(),
        metrics.heapMaxBytes(),
        metrics.diskAvailableBytes(),
        metrics.diskSizeBytes(),
        machine.map(times -> (long) times.coreCount()).orElse(null),
        machine.map(MachineTimes::userSeconds).orElse(null),
        machine.map(MachineTimes::systemSeconds).orElse(null),
        machine.map(MachineTimes::iowaitSeconds).orElse(null),
        machine.map(MachineTimes::stealSeconds).orElse(null),
        machine.map(MachineTimes::idleSeconds).orElse(null));
  }
}
