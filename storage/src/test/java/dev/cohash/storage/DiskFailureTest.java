package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.staging.StagingWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Power loss before every sync, and a full disk in every write. */
class DiskFailureTest {
  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();
  private final ModelPartition model = new ModelPartition(1);
  private final List<TestLoader.Commit> commits = new ArrayList<>();
  private ModelPartition committedModel = model.copyModel();
  private int imageCount;

  @Test
  void losesNoStagedBatchInAPowerLoss() {
    VolatileDisk disk = new VolatileDisk();
    Path root = directory.resolve("store");
    try (ReplicaStore store = new ReplicaStore(root, disk)) {
      disk.setSyncListener(() -> assertRecovers(disk, root, store));
      for (int step = 0; step < 6; step++) {
        commits.add(
            loader.stageBatch(
                store, Map.of(0, step % 2 == 0 ? model.insertRows(10) : model.changeRows(10))));
        committedModel = model.copyModel();
        commits.getLast().applyTo(store);
        store.dropStagedBatch(commits.getLast().stagingId());
        if (step == 4) {
          RandomHistoryTest.copyPartition(store, store, 1000);
        }
        store.compactReplicas();
      }
      assertRecovers(disk, root, store);
    }
    assertThat(imageCount).isGreaterThan(100);
  }

  @Test
  void batchLeavesTheSpaceThatEarlierOnesNeedUntilTheyAreApplied() {
    TestDisk disk = new TestDisk();
    List<Delta> deltas = model.insertRows(400);
    long byteCount = deltas.stream().mapToLong(delta -> delta.bytes().length).sum();
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      LongConsumer stager =
          stagingId -> {
            try (StagingWriter writer = store.beginStaging(stagingId)) {
              deltas.forEach(delta -> writer.appendDelta(0, delta.bytes()));
              writer.checkSpaceToApply();
              writer.finishStaging();
            }
          };
      // Applying one batch needs at least byteCount, and less than twice as much.
      disk.setReportedFreeByteCount(2 * byteCount - 1);
      stager.accept(1);

      assertThatThrownBy(() -> stager.accept(2)).hasMessageContaining("other batches need");

      assertThat(store.applyBatch(1, 1, Map.of(0, PartitionEntry.computeContentId(0, 1))))
          .containsEntry(0, ApplyOutcome.APPLIED);
      stager.accept(2);
      store.dropStagedBatch(2);
      stager.accept(3);
      assertThat(store.listStagingIds()).containsExactly(1L, 3L);
    }
  }

  @Test
  void reservesTheSpaceOfTheRowsThatAnUpsertDisplaces() {
    TestDisk disk = new TestDisk();
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      List<Delta> deltas = model.insertRows(4000);
      long byteCount = deltas.stream().mapToLong(delta -> delta.bytes().length).sum();
      loader.loadBatch(store, Map.of(0, deltas));
      List<List<Object>> orders = model.getRows(TestSchema.ORDERS);
      // A row whose sort column changes cannot be patched.
      orders.forEach(order -> order.set(2, LongEncoding.decodeValue(DataType.TIMESTAMP, 0)));
      IntConsumer stager =
          rowCount -> {
            Batch rows =
                Batch.fromRows(
                    model.getCatalog().getTable(TestSchema.ORDERS).getColumnTypes(),
                    orders.subList(0, rowCount));
            Delta upsert =
                new DeltaEncoder(model.getCatalog(), Map.of())
                    .encodeDelta(
                        Map.of(TestSchema.ORDERS, rows), Set.of(TestSchema.ORDERS), Map.of());
            try (StagingWriter writer = store.beginStaging(Long.MAX_VALUE)) {
              writer.appendDelta(0, upsert.bytes());
              writer.checkSpaceToApply();
            }
          };
      disk.setReportedFreeByteCount(byteCount);

      stager.accept(1);
      assertThatThrownBy(() -> stager.accept(orders.size()))
          .hasMessageContaining("applying the batch needs");
    }
  }

  @Test
  void failsCleanlyOnAFullDiskAndContinuesAfterward() throws IOException {
    TestDisk disk = new TestDisk();
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      for (int step = 0; step < 3; step++) {
        List<Delta> deltas = step == 0 ? model.insertRows(40) : model.changeRows(40);
        retryOnFullDisk(
            disk, store, () -> commits.add(loader.stageBatch(store, Map.of(0, deltas))));
        assertThat(store.listStagingIds()).containsExactly(commits.getLast().stagingId());
        retryOnFullDisk(
            disk,
            store,
            () ->
                assertThat(commits.getLast().applyTo(store))
                    .containsEntry(0, ApplyOutcome.APPLIED));
        committedModel = model.copyModel();
        store.dropStagedBatch(commits.getLast().stagingId());
      }
      retryOnFullDisk(disk, store, store::compactReplicas);
      retryOnFullDisk(disk, store, () -> RandomHistoryTest.copyPartition(store, store, 1000));
    }
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(Files::isRegularFile))
          .as("one data file and the manifest")
          .hasSize(2);
    }
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      assertMatchesModel(loader.getSnapshot(store, 0), model);
    }
  }

  @Test
  void dropsOnlyDurableBatchesWhileTheManifestCannotBeSaved() {
    TestDisk disk = new TestDisk();
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      TestLoader.Commit durable = loader.stageBatch(store, Map.of(0, model.insertRows(10)));
      durable.applyTo(store);
      TestLoader.Commit unsaved = loader.stageBatch(store, Map.of(0, model.insertRows(10)));
      store.publishBatch(unsaved.stagingId(), 2, Map.of(0, loader.getContentId(0)), _ -> false);
      disk.setFreeByteCount(0);

      assertThatThrownBy(() -> store.dropStagedBatch(unsaved.stagingId()))
          .hasMessageContaining("No space left");
      store.dropStagedBatch(durable.stagingId());

      assertThat(store.listStagingIds()).containsExactly(unsaved.stagingId());
      disk.setFreeByteCount(Long.MAX_VALUE);
    }
  }

  /** A second sync of the same file would succeed, although the kernel has dropped its pages. */
  @Test
  void rewritesADataFileWhoseSyncFailed() {
    VolatileDisk disk = new VolatileDisk();
    Path root = directory.resolve("store");
    try (ReplicaStore store = new ReplicaStore(root, disk)) {
      for (int step = 0; step < 3; step++) {
        TestLoader.Commit commit =
            loader.stageBatch(
                store, Map.of(0, step == 0 ? model.insertRows(10) : model.changeRows(10)));
        commits.add(commit);
        committedModel = model.copyModel();
        disk.failNextFileSync();
        assertThatThrownBy(() -> commit.applyTo(store)).hasMessageContaining("Input/output error");

        store.syncReplicas();
        assertThat(store.findSnapshot(0, loader.getContentId(0))).isEmpty();
        assertThat(commit.applyTo(store)).containsEntry(0, ApplyOutcome.APPLIED);
        store.dropStagedBatch(commit.stagingId());
        assertRecovers(disk, root, store);
      }
    }
  }

  /**
   * Repeats {@code operation} with ever more free space; the durable version must stay readable.
   */
  private void retryOnFullDisk(TestDisk disk, ReplicaStore store, Runnable operation) {
    for (long freeByteCount = 0; ; freeByteCount += 97) {
      disk.setFreeByteCount(freeByteCount);
      try {
        operation.run();
        assertThat(freeByteCount).isPositive();
        disk.setFreeByteCount(Long.MAX_VALUE);
        return;
      } catch (SqlException exception) {
        assertThat(exception.getSqlState()).isEqualTo(SqlState.DISK_FULL);
        long contentId =
            store.getReplicaStates().getOrDefault(0, new ReplicaState(0, 0)).contentId();
        if (freeByteCount % 20 == 0) {
          assertMatchesModel(store.findSnapshot(0, contentId).orElseThrow(), committedModel);
        }
      }
    }
  }

  /** After a restart, the store has all that it reported, and reaches every committed batch. */
  private void assertRecovers(VolatileDisk disk, Path root, ReplicaStore original) {
    for (boolean keepsUnsyncedNames : new boolean[] {false, true}) {
      Path image = directory.resolve("image-" + imageCount++);
      disk.writeImage(root, image, keepsUnsyncedNames);
      try (ReplicaStore store = new ReplicaStore(image, new TestDisk())) {
        original
            .getReplicaStates()
            .forEach(
                (index, state) ->
                    assertThat(store.getReplicaStates().get(index).loadVersion())
                        .isGreaterThanOrEqualTo(state.loadVersion()));
        commits.forEach(
            commit -> assertThat(commit.applyTo(store)).containsEntry(0, ApplyOutcome.APPLIED));
        long contentId = commits.isEmpty() ? 0 : commits.getLast().contentIds().get(0);
        assertMatchesModel(store.findSnapshot(0, contentId).orElseThrow(), committedModel);
      }
    }
  }
}
