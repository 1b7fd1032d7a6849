package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.bucket.BucketReader;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.StatisticsCodec;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.TableSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Converts a partition that format version 1 exported, which must never be rewritten. */
class ConversionTest {
  /** The customers of the fixture that hash to partition 1 count as copies of split keys. */
  private static final DistributionKeys KEYS =
      new DistributionKeys(2, Map.of(TestSchema.CUSTOMERS, List.of(0)));

  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();
  private final ModelPartition model = new ModelPartition(3);
  private final List<TestLoader.Commit> commits = new ArrayList<>();
  private ModelPartition committedModel = model;
  private int imageCount;

  @Test
  void answersAtOnceAndConvertsOnceItKnowsTheDistributionKeys() throws IOException {
    try (ReplicaStore store = openStore(directory, new TestDisk())) {
      importFixture(store);
      store.compactReplicas();
      PartitionSnapshot unconverted = loader.getSnapshot(store, 0);
      assertThat(unconverted.isBucketed()).isFalse();

      store.setDistributionKeys(KEYS);
      store.compactReplicas();

      assertThat(loader.getSnapshot(store, 0).isBucketed()).isTrue();
      assertMatchesModel(loader.getSnapshot(store, 0), model);
      assertMatchesModel(unconverted, model);
    }
  }

  @Test
  void computesTheBucketsThatTheConversionAssigns() throws IOException {
    try (ReplicaStore store = openStore(directory, new TestDisk())) {
      importFixture(store);
      PartitionSnapshot unconverted = loader.getSnapshot(store, 0);
      assertThat(unconverted.canComputeBuckets()).as("without distribution keys").isFalse();
      store.setDistributionKeys(KEYS);
      assertThat(unconverted.canComputeBuckets()).isTrue();
      store.compactReplicas();

      PartitionSnapshot converted = loader.getSnapshot(store, 0);
      assertThat(converted.getTables()).hasSizeGreaterThan(1);
      converted
          .getTables()
          .forEach(
              (tableId, table) ->
                  assertSameBuckets(
                      unconverted.getTable(tableId), unconverted.readRootKeys(), table));
    }
  }

  private static void assertSameBuckets(
      TableSnapshot unconverted, RootKeys keys, TableSnapshot converted) {
    List<DataType> types = converted.readLayout().types();
    List<List<Object>> rows = SnapshotAssertions.readRows(unconverted, types);
    List<List<Object>> convertedRows = SnapshotAssertions.readRows(converted, types);
    BucketReader reader = new BucketReader(unconverted, keys, rows.size());
    int[] ordinals = new int[rows.size()];
    for (int bucketIndex = 0; bucketIndex < Buckets.COUNT; bucketIndex++) {
      List<List<Object>> expected = new ArrayList<>();
      for (int ordinal = 0; ordinal < convertedRows.size(); ordinal++) {
        if (!converted.isDeleted(ordinal)
            && converted.findBucket(converted.findSegment(ordinal), ordinal) == bucketIndex) {
          expected.add(convertedRows.get(ordinal));
        }
      }
      int count = reader.selectRows(bucketIndex, 0, rows.size(), ordinals);
      assertThat(IntStream.of(ordinals).limit(count).mapToObj(rows::get))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void survivesAPowerLossAtEverySyncWhileBatchesArrive() throws IOException {
    VolatileDisk disk = new VolatileDisk();
    Path root = directory.resolve("store");
    Set<Boolean> recoveredOrders = new HashSet<>();
    try (ReplicaStore store = openStore(root, disk)) {
      importFixture(store);
      store.setDistributionKeys(KEYS);
      Runnable checkImages = () -> recoveredOrders.addAll(assertRecovers(disk, root));
      // The first sync lies between the merge and its publication.
      disk.setSyncListener(
          () -> {
            disk.setSyncListener(checkImages);
            checkImages.run();
            loadBatch(store);
            loadBatch(store);
          });
      store.compactReplicas();
      loadBatch(store);
      checkImages.run();

      assertThat(loader.getSnapshot(store, 0).isBucketed()).isTrue();
    }
    assertThat(recoveredOrders).containsExactlyInAnyOrder(false, true);
  }

  @Test
  void infersTheSplitKeysThatADeltaOfVersion1Copies() throws IOException {
    String splitKey =
        IntStream.range(0, 100)
            .mapToObj(index -> "split " + index)
            .filter(
                key -> PartitionHash.computePartition(List.of(DataType.TEXT), List.of(key), 2) != 0)
            .findFirst()
            .orElseThrow();
    Batch row =
        Batch.fromRows(
            TestSchema.CATALOG.getTable(TestSchema.CUSTOMERS).getColumnTypes(),
            List.of(List.of(splitKey, "name", true)));
    try (ReplicaStore store = openStore(directory, new TestDisk())) {
      importFixture(store);
      store.setDistributionKeys(KEYS);

      loader.loadBatch(store, Map.of(0, List.of(encodeVersion1Delta(row))));

      assertThat(
              loader
                  .getSnapshot(store, 0)
                  .getVersion()
                  .rootKeys()
                  .getSplitHashes(TestSchema.CUSTOMERS))
          .contains(PartitionHash.hashKeys(row.selectColumns(List.of(0)))[0]);
    }
  }

  @Test
  void purgesStatisticsWhoseRemovedRowsWereNotCounted() throws IOException {
    try (ReplicaStore store = openStore(directory, new TestDisk())) {
      importFixture(store);
      loader.loadBatch(store, Map.of(0, model.insertRows(1)));
      PartitionSnapshot before = loader.getSnapshot(store, 0);
      assertThat(before.hasCompleteRemovedCounts()).isFalse();
      assertThat(before.getStatistics().tables().values())
          .allMatch(table -> table.removedRowCount() == 0);

      store.purgeReplicas(3, Map.of());

      assertThat(loader.getSnapshot(store, 0).getStatistics()).isNotEqualTo(before.getStatistics());
      loadBatch(store);
      assertThat(loader.getSnapshot(store, 0).hasCompleteRemovedCounts()).isTrue();
    }
  }

  private static Delta encodeVersion1Delta(Batch customers) {
    PartitionStatistics statistics =
        new DeltaEncoder(TestSchema.CATALOG)
            .encodeDelta(Map.of(TestSchema.CUSTOMERS, customers))
            .statistics();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ByteOutput output = new ByteOutput(bytes, "a delta");
    output.beginChecksum();
    output.writeBytes("CHDE".getBytes(StandardCharsets.US_ASCII), 0, 4);
    output.writeInt(1).finishFrame(FrameKind.HEADER);
    RunWriter run = new RunWriter(output);
    run.writeSegment(
        SegmentKind.INSERTED,
        TableLayout.chooseLayout(
            TestSchema.CATALOG, TestSchema.CATALOG.getTable(TestSchema.CUSTOMERS)),
        customers.rowCount(),
        index -> ColumnSources.wrapVector(customers.columns().get(index)));
    run.finishRun();
    output.beginChecksum();
    StatisticsCodec.writeStatistics(output, statistics);
    output.finishFrame(FrameKind.ATTRIBUTE);
    output.flushBuffer();
    return new Delta(bytes.toByteArray(), statistics);
  }

  private void loadBatch(ReplicaStore store) {
    commits.add(loader.stageBatch(store, Map.of(0, model.changeRows(20))));
    committedModel = model.copyModel();
    assertThat(commits.getLast().applyTo(store)).containsEntry(0, ApplyOutcome.APPLIED);
  }

  /** Returns whether each image was in bucket order before it finished the conversion. */
  private Set<Boolean> assertRecovers(VolatileDisk disk, Path root) {
    Set<Boolean> orders = new HashSet<>();
    for (boolean keepsUnsyncedNames : new boolean[] {false, true}) {
      Path image = directory.resolve("image-" + imageCount++);
      disk.writeImage(root, image, keepsUnsyncedNames);
      try (ReplicaStore store = openStore(image, new TestDisk())) {
        store.setDistributionKeys(KEYS);
        commits.forEach(
            commit -> assertThat(commit.applyTo(store)).containsEntry(0, ApplyOutcome.APPLIED));
        long contentId = store.getReplicaStates().get(0).contentId();
        PartitionSnapshot recovered = store.findSnapshot(0, contentId).orElseThrow();
        orders.add(recovered.isBucketed());
        assertMatchesModel(recovered, committedModel);

        store.compactReplicas();
        PartitionSnapshot converted = store.findSnapshot(0, contentId).orElseThrow();
        assertThat(converted.isBucketed()).isTrue();
        assertMatchesModel(converted, committedModel);
      }
    }
    return orders;
  }

  /** The fixture holds the first two batches of {@code model}. */
  private void importFixture(ReplicaStore store) throws IOException {
    loader.loadBatch(store, Map.of(0, model.insertRows(40)));
    loader.loadBatch(store, Map.of(0, model.changeRows(40)));
    store.dropPartitions(Set.of(0));
    model.resetSplitKeys(
        key -> PartitionHash.computePartition(List.of(DataType.TEXT), List.of(key), 2) != 0);
    committedModel = model.copyModel();
    try (InputStream fixture = ConversionTest.class.getResourceAsStream("partition-v1.data");
        PartitionImport copy = store.beginImport(0)) {
      copy.appendBytes(fixture.readAllBytes());
      copy.finishImport();
    }
  }

  /** Each run of the fixture is large enough to be converted in a step of its own. */
  private static ReplicaStore openStore(Path root, Disk disk) {
    return new ReplicaStore(root, disk, new BucketPolicy(1, 10));
  }
}
