package dev.cohash.metadata.state;

import static dev.cohash.metadata.Fixtures.assertSqlState;
import static dev.cohash.metadata.Fixtures.createRootTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.FileCommit;
import dev.cohash.metadata.commit.FileJob;
import dev.cohash.metadata.commit.FileList;
import dev.cohash.metadata.commit.FileLoad;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.rpc.cluster.NodeInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the load history with a list of loads, under commits, DDL, purges and restores. */
class LoadHistoryTest {
  private static final int STEP_COUNT = 150;

  /** One file in one directory. */
  private static final class ExpectedLoad {
    int tableId;
    long loadVersion;
    int jobId;
    int directoryNumber;
    int fileNumber;
    boolean hasLostRows;
    boolean isPurged;
  }

  @TempDir Path directory;
  private StateLimits limits = StateLimits.LOCAL;
  private MetadataStore store = createStore();
  private long lastRequestId;
  private final List<ExpectedLoad> expectedLoads = new ArrayList<>();
  private final Map<Integer, Long> lastRemovalVersions = new HashMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void equalsTheReference(int seed) throws IOException {
    Random random = new Random(seed);
    IntStream.range(0, 2).forEach(index -> changeCatalog(createRootTable("first" + index)));
    long restoredVersion = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      Table table = store.getState().catalog().tables().get(random.nextInt(2));
      long loadVersion = store.getState().getLoadVersion();
      switch (random.nextInt(20)) {
        case 0 -> removeRows(table, true);
        case 1, 2 -> removeRows(table, false);
        case 3 -> {
          changeCatalog(new CatalogChange.DropTables(List.of(table.name()), false, false));
          changeCatalog(createRootTable(table.name().localName()));
          expectedLoads.removeIf(load -> load.tableId == table.id());
          assertThat(store.getTableHistory(table.id(), 0).loads()).isEmpty();
        }
        case 4 ->
            changeCatalog(
                new CatalogChange.RenameTable(table.id(), RelationName.createPublic("t" + step)));
        case 5 -> {
          applyCommand(new Command.PurgeKeys());
          expectedLoads.forEach(load -> load.isPurged = load.hasLostRows);
        }
        case 6 -> {
          store.writeSnapshot(directory.resolve("snapshot"));
          store = new MetadataStore();
          store.loadSnapshot(directory.resolve("snapshot"));
        }
        case 7 -> {
          restoreBackup();
          restoredVersion = loadVersion;
        }
        default -> {
          // An earlier version stands for a loader that overlaps with the last commits.
          long firstVersion =
              Math.max(restoredVersion, lastRemovalVersions.getOrDefault(table.id(), 0L));
          loadFile(table, Math.max(firstVersion, loadVersion - random.nextInt(6)), random);
        }
      }
      for (Table other : store.getState().catalog().tables()) {
        assertThat(store.getTableHistory(other.id(), 0).loads())
            .as("step %d", step)
            .isEqualTo(
                expectedLoads.stream()
                    .filter(load -> load.tableId == other.id())
                    .map(load -> new FileLoad(load.loadVersion, createJob(load), createSet(load)))
                    .toList());
      }
    }
  }

  @Test
  void refusesFilesBeyondTheLimitUntilATruncation() {
    changeCatalog(createRootTable("sales"));
    Table table = store.getState().catalog().tables().getFirst();
    List<LoadedFile> files =
        IntStream.range(0, 10_000).mapToObj(number -> createFile(number, true)).toList();
    FileSet fileSet =
        new FileSet("s3://a/", 0, 0, List.of(), FileSet.Scope.WHOLE, FileList.packFiles(files));
    FileCommit commit =
        new FileCommit(
            new FileJob(1, 1, "", false), Map.of(table.id(), List.of(fileSet)), 0, false);
    TableWrite write = new TableWrite(table.id(), KeyRanges.EMPTY, false);
    limits = new StateLimits(3 * 3L * fileSet.files().getByteCount() / 2);

    assertThat(fileSet.files().getByteCount()).isLessThan(60 * files.size());
    assertThat(commitBatch(write, 0, commit)).isEqualTo(new CommitResult.Committed(1));
    assertSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> commitBatch(write, 1, commit));
    removeRows(table, true);
    assertThat(commitBatch(write, 2, commit)).isEqualTo(new CommitResult.Committed(3));
  }

  @Test
  void forgetsOnlyNamedFilesWithTheirBatchId() {
    changeCatalog(createRootTable("sales"));
    Table table = store.getState().catalog().tables().getFirst();
    LoadHistory history = new LoadHistory(null);
    FileList files = FileList.packFiles(List.of(createFile(1, true)));
    long loadVersion = 0;
    for (FileSet.Scope scope :
        List.of(FileSet.Scope.WHOLE, FileSet.Scope.NAMED, FileSet.Scope.NAMED)) {
      FileSet fileSet = new FileSet("s3://a/", 0, 0, List.of(), scope, files);
      FileCommit commit =
          new FileCommit(
              new FileJob(1, 1, "", false), Map.of(table.id(), List.of(fileSet)), 0, false);
      history.recordCommit(
          new BatchCommit(1, null, 0, List.of(), List.of(), 0, Map.of(), null, List.of(), commit),
          ++loadVersion,
          store.getState().catalog());
    }

    history.expireBatch(1);
    history.expireBatch(2);

    assertThat(history.copyTable(table.id(), 0).loads())
        .map(FileLoad::loadVersion)
        .containsExactly(1L, 3L);
    assertThat(history.getByteCount())
        .isEqualTo(new LoadHistory(history.getContents()).getByteCount());
  }

  private void loadFile(Table table, long checkedVersion, Random random) {
    ExpectedLoad load = new ExpectedLoad();
    load.tableId = table.id();
    load.loadVersion = store.getState().getLoadVersion() + 1;
    load.jobId = random.nextInt(3);
    load.directoryNumber = random.nextInt(6);
    load.fileNumber = random.nextInt(6);
    boolean hasConflict =
        expectedLoads.stream()
            .anyMatch(
                other ->
                    other.tableId == load.tableId
                        && other.loadVersion > checkedVersion
                        && other.jobId != load.jobId
                        && (other.directoryNumber == load.directoryNumber
                            || other.fileNumber == load.fileNumber));
    CommitResult result =
        commitBatch(
            createWrite(table, false, false),
            checkedVersion,
            new FileCommit(
                createJob(load), Map.of(table.id(), List.of(createSet(load))), 0, false));
    assertThat(result)
        .isEqualTo(
            hasConflict
                ? new CommitResult.Conflict(load.loadVersion - 1)
                : new CommitResult.Committed(load.loadVersion));
    if (!hasConflict) {
      expectedLoads.add(load);
    }
  }

  private void removeRows(Table table, boolean isTruncation) {
    long loadVersion = store.getState().getLoadVersion();
    assertThat(commitBatch(createWrite(table, true, isTruncation), loadVersion, null))
        .isEqualTo(new CommitResult.Committed(loadVersion + 1));
    lastRemovalVersions.put(table.id(), loadVersion + 1);
    expectedLoads.removeIf(load -> isTruncation && load.tableId == table.id());
    expectedLoads.forEach(load -> load.hasLostRows |= load.tableId == table.id());
  }

  private void restoreBackup() {
    byte[] backup = store.encodeSnapshot().bytes();
    store = createStore();
    CommitCodec.splitPayload(beginBatch(), backup, chunk -> new Command.RestoreBackup(chunk, "a"))
        .forEach(this::applyCommand);
    applyCommand(new Command.EndRestore());
  }

  private static TableWrite createWrite(Table table, boolean removesRows, boolean isTruncation) {
    KeyRanges none = KeyRanges.EMPTY;
    return new TableWrite(
        table.id(), none, removesRows, TableWrite.NO_READ_VERSION, none, none, isTruncation);
  }

  private static FileJob createJob(ExpectedLoad load) {
    return new FileJob(load.jobId, 1, "", false);
  }

  private static FileSet createSet(ExpectedLoad load) {
    return new FileSet(
        "s3://a/%d/".formatted(load.directoryNumber),
        0,
        0,
        List.of(-1L),
        FileSet.Scope.WHOLE,
        FileList.packFiles(List.of(createFile(load.fileNumber, !load.isPurged))));
  }

  private static LoadedFile createFile(int number, boolean hasSample) {
    return new LoadedFile(
        number + ".csv",
        number,
        true,
        0,
        0,
        HashCode.fromBytes(
            ByteBuffer.allocate(LoadedFile.CONTENT_HASH_BYTES).putInt(number).array()),
        hasSample ? ImmutableIntArray.of(number) : ImmutableIntArray.of(),
        true);
  }

  private CommitResult commitBatch(
      TableWrite write, long checkedVersion, @Nullable FileCommit files) {
    BatchCommit commit =
        new BatchCommit(
            beginBatch(),
            null,
            checkedVersion,
            List.of(write),
            List.of(),
            store.getState().revision(),
            Map.of(),
            TransactionChanges.NONE,
            List.of(),
            files);
    CommandResult result =
        CommitCodec.encodeCommit(commit, false).stream().map(this::applyCommand).toList().getLast();
    applyCommand(new Command.AbortBatch(commit.stagingId()));
    return ((CommandResult.CommitDecided) result).result();
  }

  private long beginBatch() {
    return ((CommandResult.BatchOpened) applyCommand(new Command.BeginBatch(-1))).stagingId();
  }

  private void changeCatalog(CatalogChange change) {
    applyCommand(new Command.ChangeCatalog(++lastRequestId, change));
  }

  private CommandResult applyCommand(Command command) {
    CommandResult result = store.applyCommand(command, null, limits, StorageFormat.VERSION);
    if (result instanceof CommandResult.Rejected rejected) {
      throw rejected.error().toException();
    }
    return result;
  }

  private static MetadataStore createStore() {
    MetadataStore store = new MetadataStore();
    store.applyCommand(new Command.CreateCluster(7, 4, 2, 2));
    for (int id = 0; id < 2; id++) {
      store.applyCommand(new Command.RegisterNode(new NodeInfo(id, "host", id), 1L));
    }
    return store;
  }
}
