package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.View;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.type.DataType;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CommitCodec;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.PartitionBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log entries, snapshots and backups decode to what was encoded, whatever text users choose. */
class StoredMetadataTest {
  private static final int MAX_BATCH_ID_LENGTH = 256;
  private static final int[] CODE_POINTS = {'a', 'b', '0', '"', ' ', '@', 0, 0xe9, 0x20ac, 0x1f600};

  @TempDir Path directory;
  private final MetadataStore store = createStore();
  private long lastRequestId;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void keepsBatchIds(int seed) throws IOException {
    Random random = new Random(seed);
    List<String> batchIds =
        IntStream.range(0, 12_000).mapToObj(index -> createBatchId(seed, index, random)).toList();

    batchIds.forEach(this::commitBatch);

    assertThat(store.listRecentBatches(Integer.MAX_VALUE).keySet()).hasSameSizeAs(batchIds);
    assertRoundTrips();
  }

  @Test
  void listsTheIdsOfDirectoriesBehindNewerBatches() {
    List.of("a@1", "b@2", "c@3", "d", "e", "f").forEach(this::commitBatch);

    assertThat(store.listRecentBatches(2).keySet()).containsExactly("f", "e");
    assertThat(store.listDirectoryIds().keySet()).containsExactly("a@1", "b@2", "c@3");
  }

  /** The batch ids of a year, which is as many as a cluster keeps. */
  @Test
  void keepsTheLargestMapOfCollidingIds() throws IOException {
    Map<String, CommittedBatch> batches = new HashMap<>();
    for (int index = 0; index < 1_000_000; index++) {
      batches.put(createBatchId(0, index, new Random(0)), new CommittedBatch(index, "digest"));
    }
    RecordFile<Batches> format = new RecordFile<>(1, 1, Batches.class);
    Path file = directory.resolve("batches");

    format.writeRecord(file, new Batches(batches));

    assertThat(format.readRecord(file).batches().equals(batches)).isTrue();
  }

  private record Batches(Map<String, CommittedBatch> batches) {}

  /** The lengths surround the buffer sizes and default limits of the CBOR library. */
  @ParameterizedTest(name = "length {0}")
  @ValueSource(ints = {1, 23, 24, 63, 255, 256, 3_996, 3_997, 8_001, 16_001, 50_001, 300_000})
  void keepsNames(int length) throws IOException {
    Random random = new Random(length);
    for (String name : List.of("n".repeat(length), createText(length, random))) {
      Column column = new Column(name, DataType.BIGINT, true);
      changeCatalog(Fixtures.createRootTable(name));
      RelationName table = RelationName.createPublic(name);
      changeCatalog(
          new CatalogChange.CreateView(
              new View(
                  0,
                  RelationName.createPublic("view of " + name),
                  List.of(column),
                  name,
                  List.of(new View.Dependency(table, true, table, 1)),
                  List.of(),
                  null,
                  List.of(),
                  true,
                  null),
              false,
              null));
      changeCatalog(
          new CatalogChange.ChangeRoles(
              new RoleChange.CreateRole(
                  Role.createGroup(++lastRequestId, name)
                      .withAccessLevel(AccessLevel.ADMIN)
                      .withSettings(Map.of(name, name)))));
    }

    assertRoundTrips();
  }

  @Test
  void keepsABackupIndex() throws IOException {
    Random random = new Random(1);
    Map<Integer, PartitionBackup> partitions = new HashMap<>();
    for (int index = -1; index < 100_000; index++) {
      PartitionBackup.Piece piece =
          new PartitionBackup.Piece(createText(20, random), index, random.nextLong(), "digest");
      partitions.put(index, new PartitionBackup(index, random.nextLong(), 1, List.of(piece)));
    }
    BackupIndex index = new BackupIndex(random.nextLong(), 1, partitions);
    Path file = directory.resolve("index");

    BackupIndex.FORMAT.writeRecord(file, index);

    assertThat(BackupIndex.FORMAT.readRecord(file)).isEqualTo(index);
  }

  private void assertRoundTrips() throws IOException {
    Path file = directory.resolve("snapshot");
    store.writeSnapshot(file);
    MetadataStore restarted = new MetadataStore();
    restarted.loadSnapshot(file);
    assertThat(restarted.getState()).isEqualTo(store.getState());

    MetadataStore restored = createStore();
    CommitCodec.splitPayload(
            beginBatch(restored),
            store.encodeSnapshot().bytes(),
            chunk -> new Command.RestoreBackup(chunk, "index"))
        .forEach(command -> applyEntry(restored, command));
    assertThat(restored.getState().catalog()).isEqualTo(store.getState().catalog());

    for (MetadataStore copy : List.of(restarted, restored)) {
      assertThat(new ArrayList<>(copy.listRecentBatches(Integer.MAX_VALUE).entrySet()))
          .isEqualTo(new ArrayList<>(store.listRecentBatches(Integer.MAX_VALUE).entrySet()));
    }
  }

  private static String createBatchId(int patternIndex, int index, Random random) {
    LocalDate date = LocalDate.of(2027, 1, 1).plusDays(index / 100);
    return switch (patternIndex) {
      case 0 -> "sales-%s-part-%03d".formatted(date, index % 100);
      case 1 -> "nightly-orders-store-%03d-%s".formatted(index % 100, date);
      case 2 -> "s3://exports/orders/day=%s/part-%05d.parquet".formatted(date, index % 100);
      case 3 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 4 -> Strings.padStart(Integer.toString(index), MAX_BATCH_ID_LENGTH, '\u20ac');
      default -> index + ":" + createText(random.nextInt(MAX_BATCH_ID_LENGTH / 2 - 3), random);
    };
  }

  private static String createText(int length, Random random) {
    int[] codePoints =
        random.ints(length, 0, CODE_POINTS.length).map(index -> CODE_POINTS[index]).toArray();
    return new String(codePoints, 0, length);
  }

  private static MetadataStore createStore() {
    MetadataStore store = new MetadataStore();
    applyEntry(store, new Command.CreateCluster(7, 4, 1, 1));
    return store;
  }

  private void commitBatch(String batchId) {
    BatchCommit commit =
        new BatchCommit(
            beginBatch(store),
            new BatchIdentity(batchId, "digest"),
            store.getState().getLoadVersion(),
            List.of(),
            List.of(),
            store.getState().revision(),
            Map.of());
    CommitCodec.encodeCommit(commit, false).forEach(command -> applyEntry(store, command));
  }

  private void changeCatalog(CatalogChange change) {
    applyEntry(store, new Command.ChangeCatalog(++lastRequestId, change));
  }

  private static long beginBatch(MetadataStore store) {
    return ((CommandResult.BatchOpened) applyEntry(store, new Command.BeginBatch(0))).stagingId();
  }

  private static CommandResult applyEntry(MetadataStore store, Command command) {
    CommandResult result =
        store.applyCommand(LogEntry.decodeEntry(LogEntry.encodeCommand(command)).command());
    assertThat(result).isNotInstanceOf(CommandResult.Rejected.class);
    return result;
  }
}
