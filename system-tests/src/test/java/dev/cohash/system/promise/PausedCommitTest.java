package dev.cohash.system.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.coordinator.HealthMonitor;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.dispatch.protocol.WarmUpRequest;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.LoadService;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.node.DataNode;
import dev.cohash.node.NodeConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replaces every disk of a cluster, one at a time, between the staging of a batch and its commit.
 */
class PausedCommitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION_COUNT = 4;

  @TempDir Path directory;
  private final DataNode[] nodes = new DataNode[2];

  @Test
  void batchIsStagedAgainOnTheNewDisks() throws IOException {
    try (Transport transport =
            new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
        MetadataService metadata =
            MetadataService.start(
                new MetadataConfig(
                    0,
                    List.of(transport.getLocalAddress()),
                    directory.resolve("coordinator"),
                    PARTITION_COUNT,
                    nodes.length,
                    2,
                    MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD),
                transport);
        LoadService loader =
            new LoadService(
                metadata,
                transport,
                new QueryDispatcher(transport, new HealthMonitor(transport)),
                _ -> true,
                directory.resolve("spool"))) {
      // A node registers when its warm-up has ended, which an empty workload makes it do at once.
      transport.registerBlockingHandler(
          WarmUpRequest.class,
          _ -> new WarmUpRequest.Workload(new byte[0], new byte[0], List.of()));
      IntStream.range(0, nodes.length).forEach(nodeId -> startNode(nodeId, transport));
      awaitReplication(metadata);
      metadata.changeCatalog(
          new CatalogChange.CreateTable(
              new Table(
                  0,
                  "events",
                  List.of(new Column("id", DataType.BIGINT, false)),
                  List.of(),
                  List.of(),
                  new Distribution.Hashed(List.of(0))),
              false));
      loadRows(loader, metadata, () -> false);
      await().atMost(TIMEOUT).until(() -> !hasStagedDeltas(0) && !hasStagedDeltas(1));

      // The loader polls for cancellation on its own thread, so it is paused during the call.
      AtomicBoolean hasPaused = new AtomicBoolean();
      loadRows(
          loader,
          metadata,
          () -> {
            if (hasStagedDeltas(0) && hasStagedDeltas(1) && !hasPaused.getAndSet(true)) {
              for (int nodeId = 0; nodeId < nodes.length; nodeId++) {
                nodes[nodeId].close();
                assertThat(
                        getDirectory(nodeId)
                            .toFile()
                            .renameTo(directory.resolve("old-" + nodeId).toFile()))
                    .isTrue();
                startNode(nodeId, transport);
                awaitReplication(metadata);
              }
            }
            return false;
          });

      assertThat(hasPaused).isTrue();
      assertThat(metadata.getLastKnownState().getLoadVersion()).isEqualTo(2);
      awaitReplication(metadata);
    } finally {
      Arrays.stream(nodes).filter(Objects::nonNull).forEach(DataNode::close);
    }
  }

  private static void loadRows(
      LoadService loader, MetadataService metadata, BooleanSupplier isCancelled) {
    Table table = metadata.readState(TIMEOUT).state().catalog().tables().getFirst();
    List<List<Object>> rows = LongStream.range(0, 100).mapToObj(List::<Object>of).toList();
    try (LoadBatch batch = loader.openBatch(isCancelled)) {
      batch.insertRows(
          table,
          Batch.fromRows(table.getColumnTypes(), rows),
          ColumnDefaults.NONE,
          ConflictAction.ERROR);
      batch.commitBatch(null);
    }
  }

  private static void awaitReplication(MetadataService metadata) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                metadata.checkHealth().healthyPartitionCount() == PARTITION_COUNT
                    && metadata.getLastKnownState().placement().isAssigned());
  }

  private void startNode(int nodeId, Transport coordinator) {
    nodes[nodeId] =
        DataNode.start(
            new NodeConfig(
                nodeId,
                Location.NONE,
                getDirectory(nodeId),
                Address.createLoopback(0),
                List.of(coordinator.getLocalAddress()),
                ChannelSecurity.PLAINTEXT,
                false));
  }

  private boolean hasStagedDeltas(int nodeId) {
    return getDirectory(nodeId)
            .resolve("staged")
            .toFile()
            .list((_, name) -> name.endsWith(".deltas"))
            .length
        > 0;
  }

  private Path getDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }
}
