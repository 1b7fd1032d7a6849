package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.staging.StagingArea;
import dev.cohash.storage.staging.StagingWriter;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.TableSnapshot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damaged bytes may make a replica unavailable, but never change an answer or crash a reader. */
class CorruptionTest {
  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();
  private final ModelPartition model = new ModelPartition(2);

  @BeforeEach
  void loadPartition() {
    try (ReplicaStore store = openStore()) {
      loader.loadBatch(store, Map.of(0, model.insertRows(30)));
      loader.loadBatch(store, Map.of(0, model.changeRows(20)));
    }
  }

  @Test
  void neverReturnsWrongRowsFromADamagedStore() throws IOException {
    TestLoader.Commit commit;
    try (ReplicaStore store = openStore()) {
      commit = loader.stageBatch(store, Map.of(0, model.changeRows(20)));
    }
    Map<Path, byte[]> files = readFiles();
    int unavailableCount = 0;
    int seedCount = Integer.getInteger("seedCount", 600);
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed);
      Path victim = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
      restoreFiles(files);
      Files.write(victim, damageBytes(files.get(victim), random));
      if (random.nextInt(50) == 0) {
        Files.delete(victim);
      }
      try (ReplicaStore store = openStore()) {
        commit.applyTo(store);
        unavailableCount += isReadable(store, seed) ? 0 : 1;
      }
    }
    assertThat(unavailableCount).isGreaterThan(seedCount / 2);
  }

  @Test
  void rejectsADeltaOrAnExportWithAnyByteChanged() {
    byte[] delta = model.insertRows(3).getFirst().bytes();
    try (ReplicaStore store = openStore()) {
      for (int offset = 0; offset < delta.length; offset++) {
        byte[] damaged = flipBit(delta, offset);
        try (StagingWriter writer = store.beginStaging(99)) {
          assertThatThrownBy(() -> writer.appendDelta(0, damaged))
              .isInstanceOf(CorruptDataException.class);
        }
      }
      byte[] export = store.exportPartition(0).orElseThrow().readBytes(0, Integer.MAX_VALUE);
      for (int offset = 0; offset < export.length; offset += 7) {
        try (PartitionImport copy = store.beginImport(0)) {
          copy.appendBytes(flipBit(export, offset));
          assertThatThrownBy(copy::finishImport).isInstanceOf(CorruptDataException.class);
        }
      }
      assertThat(store.listStagingIds()).isEmpty();
      assertThat(store.getReplicaStates().get(0).contentId()).isEqualTo(loader.getContentId(0));
    }
  }

  @Test
  void discardsAStagedFileThatIsCutAnywhere() throws IOException {
    try (ReplicaStore store = openStore()) {
      loader.stageBatch(store, Map.of(0, model.insertRows(1), 1, model.insertRows(1)));
    }
    Path file = List.copyOf(readFiles().keySet()).getLast();
    byte[] bytes = Files.readAllBytes(file);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThat(new StagingArea(new TestDisk(), file.getParent()).listStagingIds()).isEmpty();
    }
  }

  @Test
  void dropsAReplicaWhenAQueryOrTheScrubFindsDamage() throws IOException {
    Path file = directory.resolve("data/0000000000000001.data");
    Files.write(file, flipBit(Files.readAllBytes(file), 20));
    Map<Path, byte[]> files = readFiles();
    try (ReplicaStore store = openStore()) {
      TableSnapshot table = loader.getSnapshot(store, 0).getTable(TestSchema.CUSTOMERS);
      assertThatThrownBy(() -> new ColumnReader(0, DataType.TEXT).readRange(table, 0, 1))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContainingAll(file.toString(), "expected checksum", "actual");
      assertThat(store.getReplicaStates()).isEmpty();
      assertThat(store.findSnapshot(0, loader.getContentId(0))).isEmpty();
    }
    restoreFiles(files);
    try (ReplicaStore store = openStore()) {
      assertThat(store.getReplicaStates()).containsOnlyKeys(0);
      store.scrubReplicas();
    }
    try (ReplicaStore store = openStore()) {
      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void keepsTheFilesOfADamagedReplicaUntilItIsRefilled() throws IOException {
    byte[] export;
    try (ReplicaStore store = openStore()) {
      export = store.exportPartition(0).orElseThrow().readBytes(0, Integer.MAX_VALUE);
    }
    Path file = directory.resolve("data/0000000000000001.data");
    byte[] damaged = flipBit(Files.readAllBytes(file), 20);
    Files.write(file, damaged);
    try (ReplicaStore store = openStore()) {
      store.scrubReplicas();
      assertThat(directory.resolve("corrupt-partition-0").resolve(file.getFileName()))
          .hasBinaryContent(damaged);

      try (PartitionImport copy = store.beginImport(0)) {
        copy.appendBytes(export);
        copy.finishImport();
      }
      assertThat(directory.resolve("corrupt-partition-0")).doesNotExist();
    }
  }

  @Test
  void reportsAPurgeThatFindsDamageAndTheImportThatFollows() throws IOException {
    byte[] export;
    try (ReplicaStore store = openStore()) {
      export = store.exportPartition(0).orElseThrow().readBytes(0, Integer.MAX_VALUE);
    }
    Path file = directory.resolve("data/0000000000000001.data");
    byte[] damaged = flipBit(Files.readAllBytes(file), 20);
    Files.write(file, damaged);
    try (ReplicaStore store = openStore()) {
      long firstRevision = store.getImportRevision();
      assertThat(store.purgeReplicas(2, Map.of())).isFalse();
      assertThat(directory.resolve("corrupt-partition-0").resolve(file.getFileName()))
          .hasBinaryContent(damaged);

      try (PartitionImport copy = store.beginImport(0)) {
        copy.appendBytes(export);
        copy.finishImport();
      }
      long importRevision = store.getImportRevision();
      assertThat(importRevision).isNotEqualTo(firstRevision);
      assertThat(store.purgeReplicas(2, Map.of())).isTrue();
      assertThat(store.getImportRevision()).isEqualTo(importRevision);
    }
  }

  /** A disk read error raises the same signal as a mapped page beyond the end of its file. */
  @Test
  void dropsAReplicaWhoseMappedFileBecomesUnreadable() throws IOException, InterruptedException {
    try (ReplicaStore store = openStore()) {
      TableSnapshot table = loader.getSnapshot(store, 0).getTable(TestSchema.CUSTOMERS);
      Supplier<Vector> read = () -> new ColumnReader(0, DataType.TEXT).readRange(table, 0, 1);
      assertThat(store.readSnapshots(read).isNull(0)).isFalse();
      Files.write(directory.resolve("data/0000000000000001.data"), new byte[0]);

      assertThatThrownBy(() -> store.readSnapshots(read))
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.getSqlState()).isEqualTo(SqlState.IO_ERROR));
      for (int attempt = 0; attempt < 6000 && !store.getReplicaStates().isEmpty(); attempt++) {
        Thread.sleep(10);
      }
      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void keepsTheFilesOfACorruptManifest() throws IOException {
    Files.write(directory.resolve("data/manifest"), new byte[10]);
    try (ReplicaStore store = openStore()) {
      assertThat(store.getReplicaStates()).isEmpty();
    }
    assertThat(readFiles().keySet())
        .hasSize(3)
        .allMatch(file -> file.getParent().getFileName().toString().startsWith("corrupt-"));
  }

  @Test
  void refusesALaterFormatVersionWithoutDeletingAnything() throws IOException {
    try (ByteOutput output = new TestDisk().createFile(directory.resolve("data/manifest"))) {
      output.beginChecksum();
      output.writeBytes("CHMA".getBytes(StandardCharsets.US_ASCII), 0, 4);
      output.writeInt(1000).finishFrame(FrameKind.HEADER);
      output.flushBuffer();
    }
    assertThatThrownBy(this::openStore)
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
        .hasMessageContaining("format version 1000");
    assertThat(readFiles()).hasSize(3);
  }

  private boolean isReadable(ReplicaStore store, int seed) {
    Optional<PartitionSnapshot> snapshot = store.findSnapshot(0, loader.getContentId(0));
    try {
      snapshot.ifPresent(found -> assertMatchesModel(found, model));
      return snapshot.isPresent();
    } catch (CorruptDataException exception) {
      assertThat(store.getReplicaStates()).as("seed %d", seed).isEmpty();
      return false;
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed, failure);
    }
  }

  private static byte[] damageBytes(byte[] bytes, Random random) {
    int offset = random.nextInt(bytes.length);
    int end = Math.min(bytes.length, offset + 1 + random.nextInt(512));
    byte[] damaged = bytes.clone();
    switch (random.nextInt(6)) {
      case 0 -> damaged = Arrays.copyOf(bytes, offset);
      case 1 -> Arrays.fill(damaged, offset, end, (byte) random.nextInt(-1, 1));
      case 2 -> System.arraycopy(bytes, 0, damaged, offset, end - offset);
      default -> damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    return damaged;
  }

  private static byte[] flipBit(byte[] bytes, int offset) {
    byte[] damaged = bytes.clone();
    damaged[offset] ^= (byte) (1 << (offset % Byte.SIZE));
    return damaged;
  }

  private ReplicaStore openStore() {
    return new ReplicaStore(directory, new TestDisk());
  }

  private Map<Path, byte[]> readFiles() throws IOException {
    Map<Path, byte[]> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        files.put(file, Files.readAllBytes(file));
      }
    }
    return files;
  }

  private void restoreFiles(Map<Path, byte[]> files) throws IOException {
    MoreFiles.deleteDirectoryContents(directory);
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      MoreFiles.createParentDirectories(file.getKey());
      Files.write(file.getKey(), file.getValue());
    }
  }
}
