package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.staging.StagingWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a store with a model over random loads, changes, compactions, copies and restarts. */
class RandomHistoryTest {
  private record Checkpoint(PartitionSnapshot snapshot, ModelPartition model) {}

  @TempDir Path directory;
  private final TestDisk disk = new TestDisk();
  private final TestLoader loader = new TestLoader();
  private PartitionStatistics manifestStatistics = PartitionStatistics.EMPTY;
  private long lastStepId = 1 << 20;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 18));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void matchesModel(long seed) {
    Random random = new Random(seed);
    ModelPartition model = new ModelPartition(seed);
    List<Checkpoint> checkpoints = new ArrayList<>();
    long minBucketedRowCount = List.of(Long.MAX_VALUE, 1L, 300L).get((int) (seed % 3));
    BucketPolicy policy =
        new BucketPolicy(minBucketedRowCount, seed % 2 == 0 ? Long.MAX_VALUE : 150);
    ReplicaStore store = new ReplicaStore(directory, disk, policy);
    for (int step = 0; step < 30; step++) {
      int maxRowCount = random.nextInt(12) == 0 ? 2500 : 1 + random.nextInt(60);
      switch (random.nextInt(16)) {
        case 0 ->
            model.addColumn(
                1 + random.nextInt(5),
                List.of(DataType.TEXT, DataType.DATE, DataType.DOUBLE).get(random.nextInt(3)));
        case 1 -> {
          store.close();
          store = new ReplicaStore(directory, disk, policy);
        }
        case 2 -> copyPartition(store, store, 1 + random.nextInt(50_000));
        case 3, 4 -> store.compactReplicas();
        case 5, 6 -> compactDuringLoads(store, model, random);
        case 7, 8 -> loadBatch(store, model.changeRows(maxRowCount));
        case 9, 10, 11 -> loadBatch(store, model.updateColumns(maxRowCount));
        case 12 -> loadSteps(store, model);
        default -> loadBatch(store, model.insertRows(maxRowCount));
      }
      PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
      assertMatchesModel(snapshot, model);
      assertThat(snapshot.getStatistics()).isEqualTo(manifestStatistics);
      SnapshotAssertions.assertStatistics(
          store.measureStatistics(0, snapshot.getContentId()).orElseThrow(), model, true);
      if (step % 10 == 5) {
        checkpoints.add(new Checkpoint(snapshot, model.copyModel()));
      }
    }
    store.compactReplicas();
    PartitionSnapshot last = loader.getSnapshot(store, 0);
    assertThat(last.isBucketed() || last.getRowCount() < minBucketedRowCount).isTrue();
    store.close();
    checkpoints.forEach(checkpoint -> assertMatchesModel(checkpoint.snapshot, checkpoint.model));
  }

  static void copyPartition(ReplicaStore source, ReplicaStore target, int pieceSize) {
    source
        .exportPartition(0)
        .ifPresent(
            export -> {
              try (PartitionImport copy = target.beginImport(0)) {
                for (long offset = 0; offset < export.getByteCount(); offset += pieceSize) {
                  copy.appendBytes(export.readBytes(offset, pieceSize));
                }
                assertThat(copy.finishImport()).isEqualTo(export.getState());
              }
            });
  }

  /** Applies batches at the first sync of a compaction, between its merge and its publication. */
  private void compactDuringLoads(ReplicaStore store, ModelPartition model, Random random) {
    disk.setSyncListener(
        _ -> {
          disk.setSyncListener(_ -> {});
          for (int count = 1 + random.nextInt(3); count > 0; count--) {
            loadBatch(store, random.nextBoolean() ? model.changeRows(30) : model.updateColumns(30));
          }
        });
    store.compactReplicas();
    disk.setSyncListener(_ -> {});
  }

  /** Commits three steps in one batch, after reading each as a private version. */
  private void loadSteps(ReplicaStore store, ModelPartition model) {
    List<Delta> deltas = new ArrayList<>();
    long contentId = loader.getContentId(0);
    for (int stepIndex = 0; stepIndex < 3; stepIndex++) {
      List<Delta> step = stepIndex == 1 ? model.changeRows(30) : model.updateColumns(30);
      long stagingId = ++lastStepId;
      try (StagingWriter writer = store.beginStaging(stagingId)) {
        step.forEach(delta -> writer.appendDelta(0, delta.bytes()));
        writer.finishStaging();
      }
      store.createPrivateVersions(stagingId, Map.of(0, contentId));
      contentId = PartitionEntry.computePrivateContentId(contentId, stagingId);
      assertMatchesModel(store.findSnapshot(0, contentId).orElseThrow(), model);
      if (stepIndex > 0) {
        deltas.add(new Delta(DeltaEncoder.encodeStepBoundary(), PartitionStatistics.EMPTY));
      }
      deltas.addAll(step);
    }
    manifestStatistics = store.findSnapshot(0, contentId).orElseThrow().getStatistics();
    loader.loadBatch(store, Map.of(0, deltas));
  }

  private void loadBatch(ReplicaStore store, List<Delta> deltas) {
    long previousContentId = loader.getContentId(0);
    TestLoader.Commit commit = loader.stageBatch(store, Map.of(0, deltas));
    PartitionStatistics added =
        deltas.stream()
            .map(Delta::statistics)
            .reduce(PartitionStatistics.EMPTY, PartitionStatistics::merge);
    PartitionStatistics removed =
        store.computeRemovedStatistics(commit.stagingId(), Map.of(0, previousContentId)).get(0);
    manifestStatistics = manifestStatistics.merge(added.merge(removed));
    assertThat(commit.applyTo(store)).containsExactly(Map.entry(0, ApplyOutcome.APPLIED));
  }
}
