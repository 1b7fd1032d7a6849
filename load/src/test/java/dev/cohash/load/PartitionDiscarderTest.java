package dev.cohash.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionDiscarderTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", DataType.BIGINT, false), new Column("value", DataType.BIGINT, true));
  private static final int ROW_COUNT = 600;

  @Test
  void batchCompletesTheKeyRepairOfAnInterruptedDiscard(@TempDir Path directory)
      throws IOException {
    try (LoadCluster cluster = new LoadCluster(directory)) {
      MetadataService metadata = cluster.getMetadata();
      Table customers =
          cluster.createTable(
              new Table(
                  0,
                  "customers",
                  COLUMNS,
                  List.of(0),
                  List.of(),
                  new Distribution.Hashed(List.of(0))));
      ForeignKey parentKey = new ForeignKey(List.of(1), customers.id());
      Table orders =
          cluster.createTable(
              new Table(
                  0,
                  "orders",
                  COLUMNS,
                  List.of(0),
                  List.of(parentKey),
                  new Distribution.Colocated(parentKey)));
      Placement placement = metadata.getLastKnownState().placement();
      List<Integer> nodeIds = placement.getReplicaNodeIds(0);
      List<Integer> lostIndexes =
          IntStream.range(0, LoadCluster.PARTITION_COUNT)
              .filter(index -> nodeIds.containsAll(placement.getReplicaNodeIds(index)))
              .boxed()
              .toList();
      Path restoredDirectory = directory.resolve("node-" + nodeIds.getFirst());
      upsertRows(cluster, customers, 0);
      upsertRows(cluster, orders, 0);
      cluster.awaitReleasedDeltas();
      cluster.stopNode(nodeIds.getFirst());
      copyDirectory(restoredDirectory, directory.resolve("copy"));
      cluster.startNodes();
      upsertRows(cluster, orders, 1);
      cluster.awaitReleasedDeltas();
      for (int nodeId : nodeIds) {
        cluster.stopNode(nodeId);
        MoreFiles.deleteRecursively(directory.resolve("node-" + nodeId));
      }
      Files.move(directory.resolve("copy"), restoredDirectory);
      cluster.startStoppedNodes();

      // The discard is refused until the restarted nodes have their assignments.
      List<String> notices =
          await()
              .atMost(Duration.ofMinutes(2))
              .ignoreException(SqlException.class)
              .until(
                  () ->
                      cluster
                          .getLoader()
                          .discardPartitions(lostIndexes, () -> !metadata.getLosses().isEmpty()),
                  _ -> true);
      assertThat(notices).anyMatch(notice -> notice.contains("primary keys may repeat"));
      cluster.startNodes();
      List<List<Object>> expectedRows = upsertRows(cluster, orders, 2);
      assertThat(cluster.getLoader().acceptPartitions(lostIndexes, () -> false)).isEmpty();

      assertThat(cluster.readRows(orders)).containsExactlyInAnyOrderElementsOf(expectedRows);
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

  /** Gives each row the value {@code offset} after its id, and returns the rows. */
  private static List<List<Object>> upsertRows(LoadCluster cluster, Table table, long offset) {
    List<List<Object>> rows =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> List.<Object>of(id, (id + offset) % ROW_COUNT))
            .toList();
    try (LoadBatch batch = cluster.openBatch(() -> false)) {
      batch.insertRows(
          table,
          Batch.fromRows(table.getColumnTypes(), rows),
          ColumnDefaults.NONE,
          ConflictAction.REPLACE);
      batch.commitBatch(null);
    }
    return rows;
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
