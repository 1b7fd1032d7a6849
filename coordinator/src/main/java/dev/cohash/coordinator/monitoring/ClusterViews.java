package dev.cohash.coordinator.monitoring;

import static dev.cohash.coordinator.monitoring.ViewRows.createColumn;
import static dev.cohash.coordinator.monitoring.ViewRows.createView;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.monitoring.CoordinatorPoller.CoordinatorStatus;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.sql.context.SystemTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The views in schema {@code cohash} that describe the cluster, for one statement. They share their
 * polls, each of which waits for silent processes.
 */
final class ClusterViews {
  private final MetadataService metadata;
  private final Supplier<ClusterHealth> healthPoll;
  private final Supplier<CompletableFuture<List<CoordinatorStatus>>> coordinatorPoll;

  private ClusterViews(MetadataService metadata, CoordinatorPoller coordinators) {
    this.metadata = metadata;
    healthPoll = Suppliers.memoize(metadata::checkHealth);
    coordinatorPoll = Suppliers.memoize(coordinators::pollCoordinators);
  }

  static List<SystemTable> createViews(
      MetadataService metadata, CoordinatorPoller coordinators, QueryTotals totals) {
    ClusterViews views = new ClusterViews(metadata, coordinators);
    return List.of(
        createView(
            "query_totals",
            () ->
                List.of(
                    List.of(
                        totals.exactCount.sum(),
                        totals.approximateCount.sum(),
                        totals.requestedPartitionCount.sum(),
                        totals.executionCount.sum(),
                        totals.hedgeCount.sum(),
                        totals.traffic.sentBytes().sum(),
                        totals.traffic.receivedBytes().sum(),
                        QueryTotals.readCpuTime().toMillis())),
            createCount("exact_count"),
            createCount("approximate_count"),
            createCount("requested_partition_count"),
            createCount("execution_count"),
            createCount("hedge_count"),
            createCount("sent_bytes"),
            createCount("received_bytes"),
            createCount("cpu_ms")),
        createView(
            "cluster",
            views::listCluster,
            new Column("quorum_available", DataType.BOOLEAN, false),
            createCount("load_version"),
            createCount("partition_count"),
            createCount("healthy_partition_count"),
            createCount("unavailable_partition_count"),
            new Column("decommissioned_node_ids", DataType.createArray(DataType.BIGINT), false),
            createCount("coordinator_count"),
            createCount("reachable_coordinator_count"),
            createCount("zone_count"),
            createCount("misplaced_partition_count"),
            new Column("zone_loss_survivable", DataType.BOOLEAN, false),
            createColumn("zone_loss_risk", DataType.TEXT),
            new Column("witness_node_ids", DataType.createArray(DataType.BIGINT), false),
            new Column("witness_change_pending", DataType.BOOLEAN, false),
            createCount("replication_factor")),
        createView(
            "coordinators",
            views::listCoordinators,
            createCount("coordinator_id"),
            new Column("host", DataType.TEXT, false),
            createCount("port"),
            new Column("reachable", DataType.BOOLEAN, false),
            createColumn("zone", DataType.TEXT),
            createColumn("rack", DataType.TEXT)),
        createView(
            "identity",
            () -> List.of(List.of(metadata.getClusterId())),
            new Column("cluster_id", DataType.BIGINT, false)),
        createView(
            "nodes",
            views::listNodes,
            createCount("node_id"),
            new Column("host", DataType.TEXT, false),
            createCount("port"),
            createCount("cell_index"),
            new Column("reachable", DataType.BOOLEAN, false),
            createCount("replica_count"),
            createCount("current_replica_count"),
            createColumn("zone", DataType.TEXT),
            createColumn("rack", DataType.TEXT)),
        createView(
            "partitions",
            views::listPartitions,
            createCount("partition_index"),
            new Column("node_ids", DataType.createArray(DataType.BIGINT), false),
            createCount("row_count")),
        createView(
            "lost_partitions",
            views::listLostPartitions,
            createCount("partition_index"),
            new Column("state", DataType.TEXT, false),
            createCount("row_count"),
            createCount("load_version")));
  }

  private List<List<?>> listCluster() {
    HealthReport report = HealthReport.pollProcesses(healthPoll, coordinatorPoll);
    ClusterHealth health = report.health();
    Optional<String> zoneLossRisk = report.findZoneLossRisk();
    return List.of(
        Arrays.<@Nullable Object>asList(
            health.quorumAvailable(),
            health.loadVersion(),
            (long) health.partitionCount(),
            (long) health.healthyPartitionCount(),
            (long) health.getUnavailablePartitionCount(),
            health.decommissionedNodeIds().stream().map(Long::valueOf).toList(),
            (long) report.coordinators().size(),
            report.countReachableCoordinators(),
            report.countNodeZones(),
            (long) health.misplacedPartitionCount(),
            zoneLossRisk.isEmpty(),
            zoneLossRisk.orElse(null),
            health.witnesses().nodeIds().stream().map(Long::valueOf).toList(),
            health.witnesses().isChangePending(),
            (long) metadata.getLastKnownState().placement().replicationFactor()));
  }

  private List<List<?>> listCoordinators() {
    List<List<?>> rows = new ArrayList<>();
    for (CoordinatorStatus status : Futures.awaitResult(coordinatorPoll.get())) {
      rows.add(
          Arrays.<@Nullable Object>asList(
              (long) status.id(),
              status.address().host(),
              (long) status.address().port(),
              status.reachable(),
              Strings.emptyToNull(status.location().zone()),
              Strings.emptyToNull(status.location().rack())));
    }
    return rows;
  }

  private List<List<?>> listNodes() {
    List<ClusterHealth.NodeStatus> statuses = healthPoll.get().nodes();
    ClusterState state = metadata.getLastKnownState();
    return statuses.stream()
        .filter(status -> state.nodes().containsKey(status.nodeId()))
        .<List<?>>map(
            status -> {
              NodeInfo node = state.getNode(status.nodeId());
              return Arrays.<@Nullable Object>asList(
                  (long) node.id(),
                  node.host(),
                  (long) node.port(),
                  (long) state.placement().findCellIndex(node.id()),
                  status.reachable(),
                  (long) status.replicaCount(),
                  (long) status.currentReplicaCount(),
                  Strings.emptyToNull(status.location().zone()),
                  Strings.emptyToNull(status.location().rack()));
            })
        .toList();
  }

  private List<List<?>> listLostPartitions() {
    ClusterHealth health = healthPoll.get();
    Manifest manifest = metadata.getLastKnownState().manifest();
    List<List<?>> rows = new ArrayList<>();
    for (int index : health.unavailablePartitionIndexes()) {
      long rowCount = manifest.getEntry(index).statistics().countRows();
      rows.add(List.of((long) index, "unavailable", rowCount, health.loadVersion()));
    }
    for (Map.Entry<Integer, PartitionLoss> entry : metadata.getLosses().entrySet()) {
      PartitionLoss loss = entry.getValue();
      String state = loss.isComplete() ? "accepted" : "incomplete";
      rows.add(List.of((long) entry.getKey(), state, loss.rowCount(), loss.loadVersion()));
    }
    return rows;
  }

  static SystemTable createSplitKeyView(MetadataService metadata, Predicate<Table> canReadKey) {
    return createView(
        "split_keys",
        () -> listSplitKeys(metadata.getLastKnownState(), canReadKey),
        new Column("table_name", DataType.TEXT, false),
        new Column("key", DataType.TEXT, false));
  }

  private static List<List<?>> listSplitKeys(ClusterState state, Predicate<Table> canReadKey) {
    List<List<?>> rows = new ArrayList<>();
    for (Table table : state.catalog().tables()) {
      state
          .manifest()
          .findSplitKeys(table)
          .filter(_ -> canReadKey.test(table))
          .ifPresent(
              keys ->
                  keys.getRowsByKey()
                      .keySet()
                      .forEach(key -> rows.add(List.of(table.name().toString(), key.toString()))));
    }
    return rows;
  }

  private List<List<?>> listPartitions() {
    ClusterState state = metadata.getLastKnownState();
    List<int[]> copyCounts =
        state.catalog().tables().stream()
            .flatMap(table -> state.manifest().findSplitKeys(table).stream())
            .map(keys -> keys.countCopies(state.catalog().partitionCount()))
            .toList();
    return IntStream.range(0, state.placement().partitions().size())
        .<List<?>>mapToObj(
            partitionIndex -> {
              PartitionEntry entry = state.manifest().getEntry(partitionIndex);
              return List.of(
                  (long) partitionIndex,
                  state.placement().getReplicaNodeIds(partitionIndex).stream()
                      .map(Integer::longValue)
                      .toList(),
                  entry.statistics().countRows()
                      - copyCounts.stream().mapToLong(counts -> counts[partitionIndex]).sum());
            })
        .toList();
  }

  private static Column createCount(String name) {
    return new Column(name, DataType.BIGINT, false);
  }
}
