package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.key.KeyLookup;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.StatisticsCodec;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.replica.ReplicaDigest;
import dev.cohash.storage.staging.StagingWriter;
import dev.cohash.storage.table.TableSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStoreTest {
  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();
  private final ModelPartition model = new ModelPartition(3);
  private ReplicaStore store;

  @BeforeEach
  void openStore() {
    store = new ReplicaStore(directory.resolve("first"), new TestDisk());
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void appliesBatchesOnceAndOnlyInOrder() {
    TestLoader.Commit first = loader.stageBatch(store, Map.of(0, model.insertRows(20)));
    TestLoader.Commit second = loader.stageBatch(store, Map.of(0, model.insertRows(20)));

    assertThat(store.getReplicaStates()).isEmpty();
    assertThat(second.applyTo(store)).containsEntry(0, ApplyOutcome.BASE_MISMATCH);
    for (TestLoader.Commit commit : List.of(first, first, second, second, first)) {
      assertThat(commit.applyTo(store)).containsEntry(0, ApplyOutcome.APPLIED);
    }
    assertMatchesModel(loader.getSnapshot(store, 0), model);
  }

  @Test
  void catchesUpFromASubstitute() {
    int partitionIndex = PartitionEntry.REPLICATED_PARTITION_INDEX;
    try (ReplicaStore substitute = new ReplicaStore(directory.resolve("second"), new TestDisk())) {
      TestLoader.Commit commit =
          loader.stageBatch(substitute, Map.of(partitionIndex, model.insertRows(20)));
      assertThat(commit.applyTo(store)).containsEntry(partitionIndex, ApplyOutcome.DELTA_MISSING);

      try (StagingWriter writer = store.beginStaging(commit.stagingId())) {
        IntStream.range(0, substitute.getDeltaCount(commit.stagingId(), partitionIndex))
            .forEach(
                index ->
                    writer.appendDelta(
                        partitionIndex,
                        substitute
                            .readDelta(commit.stagingId(), partitionIndex, index)
                            .orElseThrow()));
        writer.finishStaging();
      }
      assertThat(commit.applyTo(store)).containsEntry(partitionIndex, ApplyOutcome.APPLIED);
      assertThat(substitute.getReplicaStates()).isEmpty();
    }
    assertMatchesModel(loader.getSnapshot(store, partitionIndex), model);
  }

  @Test
  void keepsTheLast64VersionsThroughCompactionAndACopy(@TempDir Path peerDirectory) {
    List<Long> contentIds = new ArrayList<>();
    List<ModelPartition> models = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 66; batchIndex++) {
      loader.loadBatch(store, Map.of(0, model.changeRows(5)));
      store.compactReplicas();
      contentIds.add(loader.getContentId(0));
      models.add(model.copyModel());
    }
    System.gc();

    assertThat(store.findSnapshot(1, contentIds.getLast())).isEmpty();
    try (ReplicaStore peer = new ReplicaStore(peerDirectory, new TestDisk());
        PartitionImport copy = peer.beginImport(0)) {
      copy.appendBytes(store.exportPartition(0).orElseThrow().readBytes(0, Integer.MAX_VALUE));
      copy.finishImport();
      peer.compactReplicas();
      for (ReplicaStore holder : List.of(store, peer)) {
        IntStream.of(1, 30, 64, 65)
            .forEach(
                index ->
                    assertMatchesModel(
                        holder.findSnapshot(0, contentIds.get(index)).orElseThrow(),
                        models.get(index)));
      }
      peer.purgeReplicas(66, Map.of());
      assertThat(peer.findSnapshot(0, contentIds.get(64))).isEmpty();
    }
  }

  @Test
  void forgetsOlderVersionsUnlessTheyAreLeased() throws InterruptedException {
    List<Long> contentIds = new ArrayList<>();
    store.setLeasedVersions(Set.of(1L));
    for (int batchIndex = 0; batchIndex < 70; batchIndex++) {
      loader.loadBatch(store, Map.of(0, model.insertRows(5)));
      contentIds.add(loader.getContentId(0));
    }

    for (int index = 0;
        index < 60 && store.findSnapshot(0, contentIds.get(1)).isPresent();
        index++) {
      Thread.sleep(500);
      loader.loadBatch(store, Map.of(0, model.insertRows(5)));
    }

    assertThat(store.findSnapshot(0, contentIds.get(1))).isEmpty();
    assertThat(store.findSnapshot(0, contentIds.get(0))).isPresent();
  }

  @Test
  void exportsNoVersionThatPrecedesAPurge() {
    loader.loadBatch(store, Map.of(0, model.insertRows(30)));
    loader.loadBatch(store, Map.of(0, model.changeRows(10)));
    long purgedContentId = loader.getContentId(0);
    loader.loadBatch(store, Map.of(0, model.insertRows(5)));

    store.purgeReplicas(2, Map.of());

    assertThat(store.findSnapshot(0, purgedContentId)).isPresent();
    assertThat(store.exportPartition(0).orElseThrow().getByteCount())
        .isEqualTo(store.exportPartition(0, loader.getContentId(0)).orElseThrow().getByteCount());
  }

  @Test
  void refusesToReadAnErasedColumnAfterFurtherBatchesAndARestart() {
    loader.loadBatch(store, Map.of(0, model.insertRows(30)));
    store.purgeReplicas(1, Map.of(TestSchema.ORDERS, Set.of(2, 3)));
    loader.loadBatch(store, Map.of(0, model.insertRows(30)));
    store.compactReplicas();
    closeStore();
    openStore();

    PartitionSnapshot snapshot = store.findSnapshot(0, loader.getContentId(0)).orElseThrow();
    assertThatThrownBy(() -> snapshot.getTable(TestSchema.ORDERS, List.of(0, 3)))
        .hasMessageContaining("dropped and purged");
    assertThat(snapshot.getTable(TestSchema.ORDERS, List.of(0, 1)).getOrdinalCount()).isPositive();
    assertThat(store.findErasedColumns(0, loader.getContentId(0)))
        .containsEntry(TestSchema.ORDERS, Set.of(2, 3))
        .containsEntry(TestSchema.CUSTOMERS, Set.of());
  }

  @Test
  void dropsPartitionsAndTablesDurably() {
    loader.loadBatch(
        store, Map.of(0, model.insertRows(50), 1, new ModelPartition(4).insertRows(50)));
    store.dropPartitions(Set.of(1));
    store.dropTables(Set.of(TestSchema.ORDERS, TestSchema.LINES, TestSchema.RETURNS));
    store.compactReplicas();
    closeStore();
    openStore();

    assertThat(store.getReplicaStates()).containsOnlyKeys(0);
    assertThat(store.getTableIds()).containsExactly(TestSchema.CUSTOMERS, TestSchema.NOTES);
    PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
    assertThat(snapshot.getRuns().getFirst().getSegments()).hasSize(2);
    assertThatThrownBy(() -> snapshot.getTable(TestSchema.LINES))
        .hasMessageContaining("was dropped");
  }

  @Test
  void skipsTheFirstRowsOfTablesThatWereDroppedAfterTheCommit() {
    loader.loadBatch(store, Map.of(0, List.of(encodeCustomer())));
    TestLoader.Commit commit = loader.stageBatch(store, Map.of(0, List.of(encodeOrder())));
    store.dropTables(store.getTableIds());

    assertThat(store.publishBatch(commit.stagingId(), 2, commit.contentIds(), _ -> true))
        .containsEntry(0, ApplyOutcome.APPLIED);
    assertThatThrownBy(() -> loader.getSnapshot(store, 0).getTable(TestSchema.ORDERS))
        .hasMessageContaining("was dropped");
  }

  @Test
  void failureOfOnePartitionLeavesTheOthersApplied() {
    loader.loadBatch(store, Map.of(0, List.of(encodeCustomer())));
    store.dropTables(store.getTableIds());
    Catalog catalog = TestSchema.createSingleTable(DataType.BIGINT);
    Catalog otherCatalog =
        new Catalog(1, List.of(catalog.tables().getFirst().withId(9)), List.of());
    Batch rows = Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(1L)));
    Delta otherDelta = new DeltaEncoder(otherCatalog).encodeDelta(Map.of(9, rows));

    TestLoader.Commit commit =
        loader.stageBatch(store, Map.of(0, List.of(encodeOrder()), 1, List.of(otherDelta)));

    assertThat(commit.applyTo(store))
        .isEqualTo(Map.of(0, ApplyOutcome.FAILED, 1, ApplyOutcome.APPLIED));
    assertThat(store.getReplicaStates().get(0).loadVersion()).isEqualTo(1);
    assertThat(loader.getSnapshot(store, 1).getRowCount()).isEqualTo(1);
  }

  private static Delta encodeCustomer() {
    return encodeRow(TestSchema.CUSTOMERS, "first", null, null);
  }

  private static Delta encodeOrder() {
    return encodeRow(TestSchema.ORDERS, 1L, "first", null, null);
  }

  private static Delta encodeRow(int tableId, Object... values) {
    List<DataType> types = TestSchema.CATALOG.getTable(tableId).getColumnTypes();
    return new DeltaEncoder(TestSchema.CATALOG)
        .encodeDelta(Map.of(tableId, Batch.fromRows(types, List.of(Arrays.asList(values)))));
  }

  @Test
  void remembersDisputedPartitionsAcrossARestart() {
    for (int partitionIndex = -1; partitionIndex < 2; partitionIndex++) {
      store.getDisputedPartitions().setDisputed(partitionIndex, true);
    }
    store.getDisputedPartitions().setDisputed(0, false);
    closeStore();
    openStore();

    assertThat(store.getDisputedPartitions().getIndexes()).containsExactly(-1, 1);
  }

  /** A difference between intact replicas would keep queries from both. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void tableHashesSurviveAConversionToBucketOrder(int seed) {
    ModelPartition partition = new ModelPartition(seed);
    try (ReplicaStore converted =
        new ReplicaStore(directory.resolve("second"), new TestDisk(), new BucketPolicy(100))) {
      TestLoader otherLoader = new TestLoader();
      for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
        if (batchIndex == 6) {
          partition.addColumn(TestSchema.ORDERS, DataType.TEXT);
        }
        Map<Integer, List<Delta>> deltas = Map.of(0, partition.changeRows(40));
        loader.loadBatch(store, deltas);
        otherLoader.loadBatch(converted, deltas);
        converted.compactReplicas();

        assertThat(converted.hashTables(0, loader.getContentId(0)))
            .isEqualTo(store.hashTables(0, loader.getContentId(0)));
      }
    }
  }

  @Test
  void tableHashesDependOnTheRowsButNotOnTheirRuns() {
    loader.loadBatch(store, Map.of(0, model.insertRows(50)));
    Map<Integer, Long> earlierHashes = store.hashTables(0, loader.getContentId(0)).orElseThrow();
    PartitionStatistics earlierStatistics = loader.getSnapshot(store, 0).getStatistics();
    loader.loadBatch(store, Map.of(0, model.changeRows(50)));
    Map<Integer, Long> hashes = store.hashTables(0, loader.getContentId(0)).orElseThrow();

    store.compactReplicas();

    assertThat(loader.getSnapshot(store, 0).getRuns()).hasSize(1);
    assertThat(store.hashTables(0, loader.getContentId(0))).contains(hashes);
    assertThat(hashes).isNotEqualTo(earlierHashes);
    assertThat(store.measureDeviation(0, loader.getContentId(0)).orElseThrow())
        .isLessThan(
            ReplicaDigest.computeDeviation(
                earlierStatistics, loader.getSnapshot(store, 0).getStatistics()));
  }

  @Test
  void storesNoStatisticsOfDroppedTables() {
    loader.loadBatch(store, Map.of(0, model.insertRows(50)));
    store.dropTables(Set.of(TestSchema.ORDERS, TestSchema.LINES, TestSchema.RETURNS));
    loader.loadBatch(
        store,
        Map.of(
            0,
            List.of(
                new DeltaEncoder(TestSchema.createSingleTable(DataType.BIGINT))
                    .encodeDelta(Map.of()))));

    Extent stored = loader.getSnapshot(store, 0).getVersion().statistics();
    assertThat(StatisticsCodec.readStatistics(stored.readFrame()).tables())
        .containsOnlyKeys(TestSchema.CUSTOMERS, TestSchema.NOTES);
  }

  @Test
  void findsKeysOfLiveRowsOnly() {
    Catalog catalog = TestSchema.createSingleTable(DataType.BIGINT);
    DeltaEncoder encoder = new DeltaEncoder(catalog);
    Batch rows =
        createKeys(
            LongStream.concat(
                LongStream.range(0, 5000).map(key -> key * 3),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE)));
    loader.loadBatch(store, Map.of(0, List.of(encoder.encodeDelta(Map.of(1, rows)))));
    loader.loadBatch(
        store,
        Map.of(
            0,
            List.of(
                encoder.encodeDelta(Map.of(), Set.of(), Map.of(1, createKeys(LongStream.of(6)))))));
    TableSnapshot table = loader.getSnapshot(store, 0).getTable(1);

    KeyLookup lookup =
        new KeyLookup(
            createKeys(LongStream.of(3, 4, 6, 3, 14_997, 15_000, Long.MIN_VALUE, Long.MAX_VALUE)));
    assertThat(lookup.findRows(table, List.of(0), 10).keyRowIndexes())
        .containsExactlyInAnyOrder(0, 3, 4, 6, 7);
    assertThat(lookup.findRows(table, List.of(0), 4).truncated()).isTrue();
    assertThat(
            new KeyLookup(createKeys(LongStream.of(7, 8)))
                .findRows(table, List.of(0), 10)
                .ordinals())
        .isEmpty();
  }

  @Test
  void joinsAndSortsABatchLargerThanItsInMemoryLimits() {
    RetailRows rows = new RetailRows(1, 300_000);
    DeltaEncoder encoder = new DeltaEncoder(RetailRows.CATALOG);
    List<Delta> deltas =
        IntStream.range(0, 10)
            .mapToObj(_ -> encoder.encodeDelta(rows.generateOrders(30_000)))
            .toList();
    loader.loadBatch(store, Map.of(0, deltas.reversed()));

    PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
    assertThat(snapshot.getTable(RetailRows.LINES).getOrdinalCount()).isGreaterThan(1 << 20);
    // A line's order key is read through the join index, so its sum checks every parent ordinal.
    double expected = snapshot.getStatistics().getTable(RetailRows.LINES).getColumn(0).sum();
    assertThat(
            store
                .measureStatistics(0, snapshot.getContentId())
                .orElseThrow()
                .getTable(RetailRows.LINES)
                .getColumn(0)
                .sum())
        .isEqualTo(expected);
  }

  @Test
  void encodesOneRowOfOneHundredColumnsCompactly() {
    List<DataType> types = Collections.nCopies(100, DataType.BIGINT);
    Batch row = Batch.fromRows(types, List.of(Collections.nCopies(100, 7L)));

    Delta delta =
        new DeltaEncoder(TestSchema.createSingleTable(types.toArray(DataType[]::new)))
            .encodeDelta(Map.of(1, row));
    assertThat(delta.bytes().length).isLessThan(100 * 90);
  }

  private static Batch createKeys(LongStream keys) {
    return Batch.fromRows(List.of(DataType.BIGINT), keys.mapToObj(List::of).toList());
  }
}
