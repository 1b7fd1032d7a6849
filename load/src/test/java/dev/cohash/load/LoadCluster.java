package dev.cohash.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.dispatch.coordinator.HealthMonitor;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.node.load.KeyLookupService;
import dev.cohash.node.load.StagingService;
import dev.cohash.node.replication.ReplicationService;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A loader, its metadata service and the storage side of three data nodes, without SQL or queries.
 */
final class LoadCluster implements AutoCloseable {
  static final int PARTITION_COUNT = 6;
  private static final int NODE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record Node(ReplicaStore store, Transport transport, ReplicationService replication) {}

  private final Path directory;
  private final Transport transport =
      new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private final Set<Integer> refusingNodeIds = ConcurrentHashMap.newKeySet();
  private final MetadataService metadata;
  private final LoadService loader;

  LoadCluster(Path directory) throws IOException {
    this.directory = directory;
    metadata =
        MetadataService.start(
            new MetadataConfig(
                0,
                List.of(transport.getLocalAddress()),
                directory.resolve("coordinator"),
                PARTITION_COUNT,
                NODE_COUNT,
                MetadataConfig.DEFAULT_REPLICATION_FACTOR,
                MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD),
            transport);
    loader =
        new LoadService(
            metadata,
            transport,
            new QueryDispatcher(transport, new HealthMonitor(transport)),
            nodes::containsKey,
            directory.resolve("spool"));
    startNodes();
  }

  MetadataService getMetadata() {
    return metadata;
  }

  LoadBatch openBatch(BooleanSupplier isCancelled) {
    return loader.openBatch(isCancelled);
  }

  /** Returns {@code table} with the id that it was assigned. */
  Table createTable(Table table) {
    metadata.changeCatalog(new CatalogChange.CreateTable(table, false));
    return metadata.getLastKnownState().catalog().findTable(table.name()).orElseThrow();
  }

  /** Starts the nodes that are not running, and returns when all replicas are current. */
  void startNodes() {
    startStoppedNodes();
    await()
        .atMost(TIMEOUT)
        .until(() -> metadata.checkHealth().healthyPartitionCount() == PARTITION_COUNT);
  }

  void startStoppedNodes() {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      nodes.computeIfAbsent(nodeId, this::startNode);
    }
  }

  /** Returns when no node keeps a delta, which could restore a lost replica. */
  void awaitReleasedDeltas() {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                nodes.values().stream()
                    .allMatch(
                        node ->
                            node.replication()
                                    .checkSettled(
                                        metadata.getRevision(),
                                        metadata.getLastKnownState().getLoadVersion())
                                    .join()
                                && node.store().listStagingIds().isEmpty()));
  }

  ReplicaStore getStore(int nodeId) {
    return nodes.get(nodeId).store();
  }

  LoadService getLoader() {
    return loader;
  }

  /** Makes a node refuse its next transfer of deltas, as it does until it has registered. */
  void refuseNextTransfer(int nodeId) {
    refusingNodeIds.add(nodeId);
  }

  void stopNode(int nodeId) {
    Node node = nodes.remove(nodeId);
    node.transport().close();
    node.replication().close();
    node.store().close();
  }

  List<List<Object>> readRows(Table table) {
    return IntStream.range(0, PARTITION_COUNT)
        .boxed()
        .flatMap(partitionIndex -> readRows(table, partitionIndex).stream())
        .toList();
  }

  /**
   * Returns the rows of the latest version of a partition, which all running replicas must have.
   */
  List<List<Object>> readRows(Table table, int partitionIndex) {
    ClusterState state = metadata.getLastKnownState();
    long contentId = state.manifest().getEntry(partitionIndex).contentId();
    List<List<List<Object>>> replicas = new ArrayList<>();
    for (int nodeId : state.placement().getReplicaNodeIds(partitionIndex)) {
      Node node = nodes.get(nodeId);
      if (node != null) {
        node.replication().awaitVersion(state.getLoadVersion()).join();
        replicas.add(
            decodeRows(
                table,
                node.store()
                    .findSnapshot(partitionIndex, contentId)
                    .orElseThrow()
                    .getTable(table.id())));
      }
    }
    assertThat(replicas).allSatisfy(rows -> assertThat(rows).isEqualTo(replicas.getFirst()));
    assertThat(
            state.manifest().getEntry(partitionIndex).statistics().getTable(table.id()).rowCount())
        .as("the row count in the manifest")
        .isEqualTo(replicas.getFirst().size());
    return replicas.getFirst();
  }

  @Override
  public void close() {
    loader.close();
    metadata.close();
    transport.close();
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }

  private Node startNode(int nodeId) {
    Path nodeDirectory = directory.resolve("node-" + nodeId);
    ReplicaStore store = ReplicaStore.open(nodeDirectory);
    Transport nodeTransport =
        new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
    ReplicationService replication =
        ReplicationService.start(
            nodeId,
            Location.NONE,
            List.of(transport.getLocalAddress()),
            nodeDirectory,
            nodeTransport,
            store,
            CompletableFuture.completedFuture(null));
    StagingService.registerHandler(
        nodeTransport,
        nodeId,
        store,
        () -> replication.isRegistered() && !refusingNodeIds.remove(nodeId));
    KeyLookupService.registerHandler(nodeTransport, store, replication::awaitVersion);
    return new Node(store, nodeTransport, replication);
  }

  /** Returns the live rows in the order of their first column, a bigint. */
  private static List<List<Object>> decodeRows(Table table, TableSnapshot snapshot) {
    int[] ordinals = new int[snapshot.getOrdinalCount()];
    int rowCount = snapshot.selectLiveRows(0, ordinals.length, ordinals);
    List<DataType> types = table.columns().stream().map(Column::type).toList();
    List<Vector> columns =
        IntStream.range(0, types.size())
            .mapToObj(
                index ->
                    new ColumnReader(index, types.get(index))
                        .gatherRows(snapshot, ordinals, rowCount))
            .toList();
    return new Batch(types, columns, rowCount)
        .toRows().stream().sorted(Comparator.comparing(row -> (Long) row.getFirst())).toList();
  }
}
