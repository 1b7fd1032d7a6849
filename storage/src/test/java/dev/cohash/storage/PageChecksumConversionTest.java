package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.table.RowChunks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a store that release 0.5.0 wrote. It has two runs of 1.2 MB with the rows {@code (key, key
 * % 2 << 60)}, and a bitmap that deletes every thousandth key.
 */
class PageChecksumConversionTest {
  private static final int KEY_COUNT = 1 << 18;

  @TempDir Path directory;
  @TempDir Path imageDirectory;

  private final TestDisk disk = new TestDisk();

  @BeforeEach
  void extractStore() throws IOException {
    Files.createDirectory(directory.resolve("data"));
    try (ZipInputStream archive =
        new ZipInputStream(PageChecksumConversionTest.class.getResourceAsStream("store-v5.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Files.copy(archive, directory.resolve(entry.getName()));
      }
    }
  }

  @Test
  void answersAtOnceAndConvertsOnceTheDiskHasRoom() {
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      disk.setReportedFreeByteCount(5 << 20);
      store.compactReplicas();
      assertThat(countOldRuns(store)).isEqualTo(2);
      assertRows(store);

      disk.setReportedFreeByteCount(Long.MAX_VALUE);
      store.compactReplicas();
      assertThat(countOldRuns(store)).isZero();
      assertRows(store);
    }
  }

  @Test
  void aCrashAtAnySyncLosesNothing() {
    List<Path> images = new ArrayList<>();
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      disk.setSyncListener(_ -> images.add(copyStore(imageDirectory.resolve("" + images.size()))));
      store.compactReplicas();
    }
    assertThat(images).hasSizeGreaterThan(6);
    for (Path image : images) {
      try (ReplicaStore store = new ReplicaStore(image, new TestDisk())) {
        store.compactReplicas();
        assertThat(countOldRuns(store)).isZero();
        assertRows(store);
      }
    }
  }

  private Path copyStore(Path target) {
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(directory.relativize(path)));
      }
      return target;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long countOldRuns(ReplicaStore store) {
    return getSnapshot(store).getRuns().stream()
        .filter(run -> run.getSegments().stream().anyMatch(Segment::lacksPageChecksums))
        .count();
  }

  private static void assertRows(ReplicaStore store) {
    BitSet keys = new BitSet();
    RowChunks.scanLiveRows(
        getSnapshot(store).getTable(TestSchema.CUSTOMERS),
        List.of(DataType.BIGINT, DataType.BIGINT),
        List.of(0, 1),
        (rows, _) -> {
          long[] rowKeys = ((LongVector) rows.columns().get(0)).values();
          long[] values = ((LongVector) rows.columns().get(1)).values();
          for (int index = 0; index < rows.rowCount(); index++) {
            if (values[index] == (rowKeys[index] % 2) << 60) {
              keys.flip((int) rowKeys[index]);
            }
          }
        });
    BitSet expected = new BitSet();
    IntStream.range(0, KEY_COUNT).filter(key -> key % 1000 != 0).forEach(expected::set);
    assertThat(keys.equals(expected)).as("the live rows are those of the archive").isTrue();
  }

  private static PartitionSnapshot getSnapshot(ReplicaStore store) {
    return store.findSnapshot(0, store.getReplicaStates().get(0).contentId()).orElseThrow();
  }
}
