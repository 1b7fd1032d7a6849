package dev.cohash.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.DeleteAction;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.rpc.cluster.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionDiscarderTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", DataType.BIGINT, false), new Column("value", DataType.BIGINT, true));
  private static final int ROW_COUNT = 600;
  private static final long SPLIT_THRESHOLD = 1_000;

  @Test
  void batchCompletesTheKeyRepairOfAnInterruptedDiscard(@TempDir Path directory)
      throws IOException {
    try (LoadCluster cluster = new LoadCluster(directory)) {
      MetadataService metadata = cluster.getMetadata();
      Table customers = createCustomers(cluster);
      Table orders = createOrders(cluster, customers);
      upsertRows(cluster, customers, 0);
      upsertRows(cluster, orders, 0);
      List<Integer> lostIndexes =
          revertFirstPair(cluster, directory, () -> upsertRows(cluster, orders, 1));

      List<String> notices =
          discardPartitions(cluster, lostIndexes, () -> !metadata.getLosses().isEmpty());
      assertThat(notices).anyMatch(notice -> notice.contains("primary keys may repeat"));
      cluster.startNodes();
      List<List<Object>> expectedRows = upsertRows(cluster, orders, 2);
      assertThat(cluster.getLoader().acceptPartitions(lostIndexes, () -> false)).isEmpty();

      assertThat(cluster.readRows(orders)).containsExactlyInAnyOrderElementsOf(expectedRows);
    }
  }

  @ParameterizedTest(name = "isDiscardedPartitionDisputed={0}")
  @ValueSource(booleans = {true, false})
  void keyRepairReadsNoDisputedReplica(
      boolean isDiscardedPartitionDisputed, @TempDir Path directory) throws IOException {
    try (LoadCluster cluster = new LoadCluster(directory)) {
      MetadataService metadata = cluster.getMetadata();
      Table customers = createCustomers(cluster);
      Table orders = createOrders(cluster, customers);
      upsertRows(cluster, customers, 0);
      upsertRows(cluster, orders, 0);
      List<Integer> lostIndexes =
          revertFirstPair(cluster, directory, () -> upsertRows(cluster, orders, 1));
      discardPartitions(cluster, lostIndexes, () -> !metadata.getLosses().isEmpty());
      cluster.startNodes();
      int disputedIndex =
          IntStream.range(0, LoadCluster.PARTITION_COUNT)
              .filter(index -> lostIndexes.contains(index) == isDiscardedPartitionDisputed)
              .findFirst()
              .orElseThrow();
      setDisputed(cluster, disputedIndex, true);
      long loadVersion = metadata.getLastKnownState().getLoadVersion();

      String expectedMessage = "the replicas of partitions [%d] differ".formatted(disputedIndex);
      assertThatThrownBy(() -> upsertRows(cluster, orders, 2))
          .hasMessageContaining(expectedMessage);
      assertThatThrownBy(() -> cluster.getLoader().acceptPartitions(lostIndexes, () -> false))
          .hasMessageContaining(expectedMessage);
      assertThat(metadata.getLastKnownState().getLoadVersion()).isEqualTo(loadVersion);

      setDisputed(cluster, disputedIndex, false);
      List<List<Object>> expectedRows = upsertRows(cluster, orders, 2);
      assertThat(cluster.readRows(orders)).containsExactlyInAnyOrderElementsOf(expectedRows);
    }
  }

  @Test
  void discardStagesAgainIfTheSurvivingNodeMissedItsDeltas(@TempDir Path directory)
      throws IOException {
    try (LoadCluster cluster = new LoadCluster(directory)) {
      MetadataService metadata = cluster.getMetadata();
      Table customers = createCustomers(cluster);
      Table orders = createOrders(cluster, customers);
      List<List<Object>> expectedRows = upsertRows(cluster, customers, 0);
      // Only a discard that replaces the root rows of split keys reads the surviving replica.
      upsertRows(
          cluster,
          orders,
          LongStream.range(0, 2 * SPLIT_THRESHOLD)
              .mapToObj(id -> List.<Object>of(id, 0L))
              .toList());
      assertThat(metadata.getLastKnownState().manifest().findSplitKeys(customers)).isPresent();
      List<Integer> lostIndexes =
          revertFirstPair(cluster, directory, () -> upsertRows(cluster, orders, 1));
      cluster.refuseNextTransfer(
          metadata.getLastKnownState().placement().getReplicaNodeIds(0).getFirst());

      discardPartitions(cluster, lostIndexes, () -> false);

      cluster.startNodes();
      assertThat(metadata.getLosses()).containsOnlyKeys(lostIndexes);
      assertThat(cluster.readRows(customers)).hasSameElementsAs(expectedRows);
    }
  }

  @Test
  void discardKeepsTheRemovedRowCountOfTheSurvivingReplica(@TempDir Path directory)
      throws IOException {
    try (LoadCluster cluster = new LoadCluster(directory)) {
      MetadataService metadata = cluster.getMetadata();
      Table customers = createCustomers(cluster);
      upsertRows(cluster, customers, 0);
      upsertRows(cluster, customers, 1);
      TableStatistics expected = getFirstStatistics(metadata, customers);
      assertThat(expected.removedRowCount()).isPositive();
      List<Integer> lostIndexes =
          revertFirstPair(cluster, directory, () -> upsertRows(cluster, customers, 2));

      discardPartitions(cluster, lostIndexes, () -> false);

      // A survivor's sums and family bounds count as verified only after a later scan.
      assertThat(getFirstStatistics(metadata, customers))
          .usingRecursiveComparison()
          .ignoringFields("hasVerifiedSums", "hasVerifiedFamilies")
          .isEqualTo(expected);
    }
  }

  @Test
  void sortsIncompletePartitionsByDiscardAndThenBySurvivingVersion() {
    Map<Integer, PartitionLoss> losses =
        Map.of(
            0, new PartitionLoss(20, 1, false, null, 11L, null),
            1, new PartitionLoss(20, 1, false, null, 15L, null),
            2, new PartitionLoss(20, 1, false, null, null, null),
            3, new PartitionLoss(9, 1, true, false, 2L, null),
            4, new PartitionLoss(5, 1, true, true, 3L, null));

    assertThat(PartitionDiscarder.sortByRecency(losses)).containsExactly(3, 2, 1, 0);
  }

  private static void setDisputed(LoadCluster cluster, int partitionIndex, boolean isDisputed) {
    for (int nodeId :
        cluster.getMetadata().getLastKnownState().placement().getReplicaNodeIds(partitionIndex)) {
      cluster.getStore(nodeId).getDisputedPartitions().setDisputed(partitionIndex, isDisputed);
    }
  }

  private static Table createCustomers(LoadCluster cluster) {
    return cluster.createTable(
        new Table(
            0,
            RelationName.createPublic("customers"),
            COLUMNS,
            List.of(0),
            List.of(),
            new Distribution.Hashed(List.of(0)),
            SPLIT_THRESHOLD,
            DeleteAction.RESTRICT));
  }

  private static Table createOrders(LoadCluster cluster, Table customers) {
    ForeignKey parentKey = new ForeignKey(List.of(1), customers.id());
    return cluster.createTable(
        new Table(
            0,
            "orders",
            COLUMNS,
            List.of(0),
            List.of(parentKey),
            new Distribution.Colocated(parentKey)));
  }

  /**
   * Runs {@code lostBatch}, and then restarts the nodes of partition 0: the first from an earlier
   * copy of its directory, the second with an empty one. Returns the lost partitions' indexes.
   */
  private static List<Integer> revertFirstPair(
      LoadCluster cluster, Path directory, Runnable lostBatch) throws IOException {
    Placement placement = cluster.getMetadata().getLastKnownState().placement();
    List<Integer> nodeIds = placement.getReplicaNodeIds(0);
    Path restoredDirectory = directory.resolve("node-" + nodeIds.getFirst());
    cluster.awaitReleasedDeltas();
    cluster.stopNode(nodeIds.getFirst());
    copyDirectory(restoredDirectory, directory.resolve("copy"));
    cluster.startNodes();
    lostBatch.run();
    cluster.awaitReleasedDeltas();
    for (int nodeId : nodeIds) {
      cluster.stopNode(nodeId);
      MoreFiles.deleteRecursively(directory.resolve("node-" + nodeId));
    }
    Files.move(directory.resolve("copy"), restoredDirectory);
    cluster.startStoppedNodes();
    return IntStream.range(0, LoadCluster.PARTITION_COUNT)
        .filter(index -> nodeIds.containsAll(placement.getReplicaNodeIds(index)))
        .boxed()
        .toList();
  }

  /** Repeats the discard after 55000, which lasts until restarted nodes have their assignments. */
  private static List<String> discardPartitions(
      LoadCluster cluster, List<Integer> lostIndexes, BooleanSupplier isCancelled) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsMatching(
            failure ->
                failure instanceof SqlException error
                    && error.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
        .until(() -> cluster.getLoader().discardPartitions(lostIndexes, isCancelled), _ -> true);
  }

  private static TableStatistics getFirstStatistics(MetadataService metadata, Table table) {
    return metadata
        .readState(Duration.ofMinutes(2))
        .state()
        .manifest()
        .getEntry(0)
        .statistics()
        .getTable(table.id());
  }

  /** Gives each row the value {@code offset} after its id, and returns the rows. */
  private static List<List<Object>> upsertRows(LoadCluster cluster, Table table, long offset) {
    List<List<Object>> rows =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> List.<Object>of(id, (id + offset) % ROW_COUNT))
            .toList();
    upsertRows(cluster, table, rows);
    return rows;
  }

  private static void upsertRows(LoadCluster cluster, Table table, List<List<Object>> rows) {
    try (LoadBatch batch = cluster.openBatch(() -> false)) {
      batch.insertRows(
          table,
          Batch.fromRows(table.getColumnTypes(), rows),
          ColumnDefaults.NONE,
          ConflictAction.REPLACE);
      batch.commitBatch(null);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
