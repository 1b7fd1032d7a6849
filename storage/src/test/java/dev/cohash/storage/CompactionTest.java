package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();
  private final DeltaEncoder encoder = new DeltaEncoder(RetailRows.CATALOG);

  @Test
  void boundsRunsAndFilesOver2000SmallBatches() throws IOException {
    Random random = new Random(1);
    List<RetailRows> partitions =
        IntStream.range(0, 50).mapToObj(seed -> new RetailRows(seed, 1000)).toList();
    try (ReplicaStore store = new ReplicaStore(directory, new TestDisk())) {
      for (int batchIndex = 0; batchIndex < 2000; batchIndex++) {
        int partitionIndex = (int) Math.pow(partitions.size(), random.nextDouble());
        loader.loadBatch(
            store,
            Map.of(
                partitionIndex,
                List.of(encoder.encodeDelta(partitions.get(partitionIndex).generateOrders(5)))));
        store.compactReplicas();
        assertThat(loader.getSnapshot(store, partitionIndex).getRuns()).hasSizeLessThanOrEqualTo(4);
        assertThat(listFileSizes()).hasSizeLessThanOrEqualTo(18);
      }
    }
  }

  @Test
  void reclaimsTheSpaceOfDeletedRows() throws IOException {
    Map<Integer, Batch> rows = new RetailRows(1, 20_000).generateOrders(20_000);
    Batch keys =
        rows.get(RetailRows.ORDERS)
            .selectColumns(List.of(0))
            .selectRows(IntStream.range(0, 15_000).toArray());
    try (ReplicaStore store = new ReplicaStore(directory, new TestDisk())) {
      loader.loadBatch(store, Map.of(0, List.of(encoder.encodeDelta(rows))));
      long byteCount = LongStream.of(listFileSizes()).sum();
      loader.loadBatch(
          store,
          Map.of(
              0,
              List.of(encoder.encodeDelta(Map.of(), Set.of(), Map.of(RetailRows.ORDERS, keys)))));
      store.compactReplicas();

      assertThat(LongStream.of(listFileSizes()).sum()).isLessThan(byteCount / 3);
      assertThat(loader.getSnapshot(store, 0).getTable(RetailRows.LINES).hasDeletedRows())
          .isFalse();
    }
  }

  @Test
  @Timeout(300)
  void compactsInTheBackgroundWhileQueriesAndLoadsRun() {
    ModelPartition model = new ModelPartition(5);
    CompletableFuture<Void> reader = CompletableFuture.completedFuture(null);
    try (ReplicaStore store = ReplicaStore.open(directory)) {
      for (int mergeCount = 0, runCount = 0; mergeCount < 3; ) {
        loader.loadBatch(store, Map.of(0, model.changeRows(8)));
        PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
        ModelPartition expected = model.copyModel();
        reader.join();
        reader =
            CompletableFuture.runAsync(
                () -> SnapshotAssertions.assertMatchesModel(snapshot, expected));
        mergeCount += snapshot.getRuns().size() < runCount ? 1 : 0;
        runCount = snapshot.getRuns().size();
      }
      reader.join();
    }
  }

  private long[] listFileSizes() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("data"))) {
      return files.mapToLong(file -> file.toFile().length()).toArray();
    }
  }
}
