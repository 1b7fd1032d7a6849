package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.OffsetReader;
import dev.cohash.storage.table.TableSnapshot;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that neither the file's change time nor a CRC-32C shows reaches no result. */
class MemoryDamageTest {
  private static final class SilentDisk extends Disk {
    @Override
    public FileTime readChangeTime(Path file) {
      return FileTime.fromMillis(1);
    }

    @Override
    public void syncPath(Path path) {}
  }

  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.INTEGER, DataType.TEXT);

  /** More distinct texts than a shared dictionary holds, so that they are read from the file. */
  private static final int ROW_COUNT = 33_000;

  /** The CRC-32C polynomial with its leading term, least significant bit first. */
  private static final long CRC32C_POLYNOMIAL = 0x82F63B78L << 1 | 1;

  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();

  @Test
  void noBitFlipAfterTheFirstUseChangesAResult() throws IOException {
    Random random = new Random(1);
    Path original = directory.resolve("original");
    createStore(original).close();
    int failureCount = 0;
    for (int trialIndex = 0; trialIndex < 60; trialIndex++) {
      try (ReplicaStore store = copyStore(original, directory.resolve("copy" + trialIndex));
          Arena arena = Arena.ofConfined()) {
        PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
        boolean isSparse = trialIndex % 2 == 1;
        List<Object> expected = store.readSnapshots(() -> readValues(snapshot, isSparse));
        MemorySegment run = mapExtent(snapshot.getVersion().runs().getFirst(), arena);
        // A third of the flips hit the last block headers or the directory.
        long offset =
            run.byteSize() - 1 - random.nextLong(trialIndex % 3 == 0 ? 1000 : run.byteSize());
        flipBits(run, offset, 1L << random.nextInt(Byte.SIZE));
        try {
          assertThat(store.readSnapshots(() -> readValues(snapshot, isSparse)).equals(expected))
              .as("the result is unchanged by a flip at offset %d", offset)
              .isTrue();
        } catch (SqlException exception) {
          failureCount++;
          assertThat(store.getReplicaStates()).isEmpty();
        }
      }
    }
    assertThat(failureCount).isGreaterThan(40);
  }

  @Test
  void findsABitFlipInTheDeletedRows() throws IOException {
    ModelPartition model = new ModelPartition(2);
    try (ReplicaStore store = new ReplicaStore(directory, new SilentDisk());
        Arena arena = Arena.ofConfined()) {
      loader.loadBatch(store, Map.of(0, model.insertRows(300)));
      loader.loadBatch(store, Map.of(0, model.changeRows(10)));
      PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
      Map.Entry<Integer, List<Extent>> deletions =
          snapshot.getVersion().deletions().entrySet().iterator().next();
      TableSnapshot table = snapshot.getTable(deletions.getKey());
      store.readSnapshots(
          () -> table.selectLiveRows(0, table.getOrdinalCount(), new int[table.getOrdinalCount()]));

      flipBits(mapExtent(deletions.getValue().getFirst(), arena), 0, 1);

      assertThatThrownBy(
              () ->
                  store.readSnapshots(
                      () ->
                          table.selectLiveRows(
                              0, table.getOrdinalCount(), new int[table.getOrdinalCount()])))
          .isInstanceOf(SqlException.class);
      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void findsAChangeThatKeepsTheCrc32c() throws IOException {
    try (ReplicaStore store = createStore(directory);
        Arena arena = Arena.ofConfined()) {
      PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
      MemorySegment run = mapExtent(snapshot.getVersion().runs().getFirst(), arena);
      int checksum = Bytes.computeChecksum(run);
      String content = new String(run.toArray(Bytes.BYTE), StandardCharsets.ISO_8859_1);

      flipBits(run, content.indexOf("note 1234"), CRC32C_POLYNOMIAL);

      assertThat(Bytes.computeChecksum(run)).isEqualTo(checksum);
      assertThatThrownBy(snapshot::verifyChecksums).isInstanceOf(SqlException.class);
      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  @Test
  void aReadAfterARestartVerifiesOnlyItsOwnPagesWithAll64Bits() throws IOException {
    createStore(directory).close();
    try (ReplicaStore store = new ReplicaStore(directory, new SilentDisk());
        Arena arena = Arena.ofConfined()) {
      PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
      MemorySegment run = mapExtent(snapshot.getVersion().runs().getFirst(), arena);
      String content = new String(run.toArray(Bytes.BYTE), StandardCharsets.ISO_8859_1);
      flipBits(run, content.indexOf("note 20000"), CRC32C_POLYNOMIAL);
      TableSnapshot table = snapshot.getTable(TestSchema.CUSTOMERS);
      IntFunction<Object> reader =
          row ->
              new ColumnReader(2, DataType.TEXT)
                  .readRange(table, row, 1)
                  .getValue(DataType.TEXT, 0);

      assertThat(store.readSnapshots(() -> reader.apply(5))).isEqualTo("note 5");
      assertThat(store.getReplicaStates()).containsOnlyKeys(0);
      // Callers outside a read rely on the first verification too.
      assertThatThrownBy(() -> reader.apply(20_000)).isInstanceOf(SqlException.class);
      assertThat(store.getReplicaStates()).isEmpty();
    }
  }

  private ReplicaStore createStore(Path storeDirectory) {
    Random random = new Random(2);
    Batch rows =
        Batch.fromRows(
            TYPES,
            IntStream.range(0, ROW_COUNT)
                .mapToObj(
                    key ->
                        Arrays.<Object>asList(
                            (long) key,
                            key % 7 == 0 ? null : (Object) (long) random.nextInt(),
                            "note " + key))
                .toList());
    DeltaEncoder encoder =
        new DeltaEncoder(TestSchema.createSingleTable(TYPES.toArray(DataType[]::new)));
    ReplicaStore store = new ReplicaStore(storeDirectory, new SilentDisk());
    loader.loadBatch(
        store, Map.of(0, List.of(encoder.encodeDelta(Map.of(TestSchema.CUSTOMERS, rows)))));
    return store;
  }

  private static ReplicaStore copyStore(Path source, Path target) throws IOException {
    try (var paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
    return new ReplicaStore(target, new SilentDisk());
  }

  /** Reads the table by ranges, or by ordinals that are too far apart to be read as a range. */
  private static List<Object> readValues(PartitionSnapshot snapshot, boolean isSparse) {
    TableSnapshot table = snapshot.getTable(TestSchema.CUSTOMERS);
    int[] ordinals = IntStream.range(0, ROW_COUNT / 11).map(index -> index * 11).toArray();
    int count = isSparse ? ordinals.length : ROW_COUNT;
    List<Object> values = new ArrayList<>();
    for (int columnIndex = isSparse ? 0 : 1; columnIndex < TYPES.size(); columnIndex++) {
      DataType type = TYPES.get(columnIndex);
      ColumnReader reader = new ColumnReader(columnIndex, type);
      Vector vector =
          isSparse ? reader.gatherRows(table, ordinals, count) : reader.readRange(table, 0, count);
      IntStream.range(0, count).forEach(index -> values.add(vector.getValue(type, index)));
    }
    if (!isSparse) {
      OffsetReader keys = new ColumnReader(0, DataType.BIGINT).createOffsetReader();
      values.add(keys.openRange(table, 0, count));
      int[] offsets = new int[2 * count];
      keys.readOffsets(null, offsets);
      values.add(Arrays.stream(offsets, 0, count).boxed().toList());
    }
    return values;
  }

  private static MemorySegment mapExtent(Extent extent, Arena arena) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            extent.file().getPath(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, extent.offset(), extent.length(), arena);
    }
  }

  private static void flipBits(MemorySegment memory, long offset, long mask) {
    for (long bits = mask, index = offset; bits != 0; bits >>>= Byte.SIZE, index++) {
      memory.set(Bytes.BYTE, index, (byte) (memory.get(Bytes.BYTE, index) ^ bits));
    }
  }
}
