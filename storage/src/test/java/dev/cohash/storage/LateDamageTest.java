package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.ApplySpace;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.staging.SpaceEstimator;
import dev.cohash.storage.staging.StagingArea;
import dev.cohash.storage.staging.StagingScrubber;
import dev.cohash.storage.staging.StagingWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bytes that are damaged after they passed their checksum reach no answer and no new file. */
class LateDamageTest {
  /** A disk whose damage need not come from a write, as when the device returns other bytes. */
  private static final class DecayingDisk extends Disk {
    boolean hidesWrites;

    Path deviceDirectory;

    @Override
    public FileTime readChangeTime(Path file) {
      return hidesWrites ? FileTime.fromMillis(1) : super.readChangeTime(file);
    }

    @Override
    protected FileChannel openDirectChannel(Path file) throws IOException {
      return deviceDirectory == null
          ? super.openDirectChannel(file)
          : FileChannel.open(deviceDirectory.resolve(file.getFileName()));
    }

    @Override
    public void syncPath(Path path) {}
  }

  private static final int FIRST_STREAM_OFFSET = 20;

  @TempDir Path directory;
  private final DecayingDisk disk = new DecayingDisk();
  private final TestLoader loader = new TestLoader();
  private final ModelPartition model = new ModelPartition(2);

  @Test
  void failsAReadThatOverlapsAWriteToTheFile() {
    try (ReplicaStore store = loadAndRead()) {
      PartitionSnapshot snapshot = loader.getSnapshot(store, 0);

      assertThatThrownBy(() -> store.readSnapshots(() -> damageFile(getFirstFile())))
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.getSqlState()).isEqualTo(SqlState.IO_ERROR));

      assertThat(store.getReplicaStates()).isEmpty();
      assertThatThrownBy(() -> snapshot.getTable(TestSchema.CUSTOMERS))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void readsNoStreamInAPurgeOfTablesWithoutRemovedRows() {
    loadAndRead().close();
    damageFile(getFirstFile());
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      assertThat(store.purgeReplicas(1, Map.of())).isTrue();
      assertThat(store.getReplicaStates()).containsOnlyKeys(0);
    }
  }

  @Test
  void keepsAReplicaWhoseFileWasOnlyTouched() throws IOException {
    try (ReplicaStore store = loadAndRead()) {
      Files.setLastModifiedTime(getFirstFile(), FileTime.fromMillis(0));

      readPartition(store);

      assertThat(store.getReplicaStates()).containsOnlyKeys(0);
    }
  }

  @Test
  void verifiesAPageThatTheDeviceReturnsAgain() {
    disk.hidesWrites = true;
    try (ReplicaStore store = loadAndRead()) {
      damageFile(getFirstFile());

      assertThatThrownBy(() -> readPartition(store)).isInstanceOf(SqlException.class);

      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void compactionGivesDamagedBytesNoNewChecksum() {
    disk.hidesWrites = true;
    try (ReplicaStore store = loadAndRead()) {
      loader.loadBatch(store, Map.of(0, model.insertRows(30)));
      readPartition(store);
      damageFile(getFirstFile());

      store.compactReplicas();

      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void scrubFindsDamageThatThePageCacheHides(@TempDir Path deviceDirectory) throws IOException {
    try (ReplicaStore store = loadAndRead()) {
      store.scrubReplicas();
      disk.deviceDirectory = deviceDirectory;
      Path deviceFile =
          Files.copy(getFirstFile(), deviceDirectory.resolve(getFirstFile().getFileName()));
      store.scrubReplicas();
      assertThat(store.getReplicaStates()).containsOnlyKeys(0);

      damageFile(deviceFile);
      store.scrubReplicas();

      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void rewritesFilesThatAnotherProgramDeleted() throws IOException {
    try (ReplicaStore store = loadAndRead()) {
      Files.delete(getFirstFile());
      Files.delete(directory.resolve("data/manifest"));

      readPartition(store);
      assertThat(store.getReplicaStates()).isEmpty();

      store.compactReplicas();
      assertThat(store.getReplicaStates()).containsOnlyKeys(0);
      Files.delete(directory.resolve("data/manifest"));
      store.compactReplicas();
    }
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      readPartition(store);
    }
  }

  @Test
  void rewritesADirectoryThatAnotherProgramDeleted() throws IOException {
    try (ReplicaStore store = loadAndRead()) {
      MoreFiles.deleteDirectoryContents(directory);

      readPartition(store);
      store.compactReplicas();

      assertThat(store.getReplicaStates()).containsOnlyKeys(0);
      store.beginStaging(Long.MAX_VALUE).close();
    }
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      readPartition(store);
    }
  }

  @Test
  void forgetsStagedDeltasThatAreDeletedOrDamaged() throws IOException {
    StagingArea stagingArea = new StagingArea(disk, directory);
    for (long stagingId = 1; stagingId <= 3; stagingId++) {
      try (StagingWriter writer =
          stagingArea.beginStaging(
              stagingId, new SpaceEstimator((_, _) -> ApplySpace.NONE, _ -> 1))) {
        writer.appendDelta(0, model.insertRows(30).getFirst().bytes());
        writer.finishStaging();
      }
    }
    StagingScrubber scrubber = new StagingScrubber(stagingArea);
    scrubber.scrubNextBatches();
    Files.delete(directory.resolve("0000000000000001.deltas"));
    damageFile(directory.resolve("0000000000000002.deltas"));

    stagingArea.detectMissingFiles();
    scrubber.scrubNextBatches();

    assertThat(LongStream.rangeClosed(1, 3).mapToObj(id -> stagingArea.getDeltaCount(id, 0)))
        .containsExactly(0, 0, 1);
    assertThat(stagingArea.getLossCount()).isEqualTo(2);
  }

  @Test
  void sendsTheFirstPieceOfALargeReplicaWithoutReadingTheRest() throws IOException {
    Catalog catalog = TestSchema.createSingleTable(DataType.BIGINT, DataType.TEXT);
    Batch rows =
        Batch.fromRows(
            List.of(DataType.BIGINT, DataType.TEXT),
            LongStream.range(0, 70)
                .mapToObj(key -> List.of(key, key + "x".repeat(1 << 20)))
                .toList());
    disk.hidesWrites = true;
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      loader.loadBatch(
          store,
          Map.of(
              0,
              List.of(new DeltaEncoder(catalog).encodeDelta(Map.of(TestSchema.CUSTOMERS, rows)))));
      damageFile(getFirstFile());

      byte[] bytes = store.exportPartition(0).orElseThrow().readBytes(0, Integer.MAX_VALUE);

      try (PartitionImport copy = store.beginImport(0)) {
        copy.appendBytes(bytes);
        assertThatThrownBy(copy::finishImport).isInstanceOf(CorruptDataException.class);
      }
    }
  }

  private ReplicaStore loadAndRead() {
    ReplicaStore store = new ReplicaStore(directory, disk);
    loader.loadBatch(store, Map.of(0, model.insertRows(30)));
    readPartition(store);
    return store;
  }

  private void readPartition(ReplicaStore store) {
    store.readSnapshots(
        () -> {
          assertMatchesModel(loader.getSnapshot(store, 0), model);
          return true;
        });
  }

  private Path getFirstFile() {
    return directory.resolve("data/0000000000000001.data");
  }

  /** Flips a bit in place, and restores the modification time. */
  private static Path damageFile(Path file) {
    try {
      FileTime modificationTime = Files.getLastModifiedTime(file);
      FileTime changeTime = new Disk().readChangeTime(file);
      byte[] bytes = Files.readAllBytes(file);
      bytes[FIRST_STREAM_OFFSET] ^= 1;
      // The kernel's file times advance only once per clock tick.
      while (new Disk().readChangeTime(file).equals(changeTime)) {
        Files.write(file, bytes, StandardOpenOption.WRITE);
      }
      return Files.setLastModifiedTime(file, modificationTime);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
