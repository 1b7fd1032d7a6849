package dev.cohash.metadata.state;

import static dev.cohash.metadata.Fixtures.TABLE_ID;
import static dev.cohash.metadata.Fixtures.assertSqlState;
import static dev.cohash.metadata.Fixtures.createRootTable;
import static dev.cohash.metadata.Fixtures.createTable;
import static dev.cohash.metadata.cluster.PartitionLoss.PendingRepair.ALL_PARTITIONS;
import static dev.cohash.metadata.cluster.PartitionLoss.PendingRepair.SKIPPED_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.type.DataType;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchExclusion;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommitResult.Committed;
import dev.cohash.metadata.commit.CommitResult.Conflict;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.MetadataVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataStoreTest {
  private static final int PARTITION_COUNT = 400;
  private static final ForeignKey CUSTOMER_KEY = new ForeignKey(List.of(0), TABLE_ID);

  private MetadataStore store = new MetadataStore();
  private long lastRequestId;

  @BeforeEach
  void createCluster() {
    applyCommand(new Command.CreateCluster(7, PARTITION_COUNT, 3, 2));
    IntStream.range(0, 3)
        .forEach(id -> applyCommand(new Command.RegisterNode(new NodeInfo(id, "host", id), 1L)));
    changeCatalog(createRootTable("customers"));
  }

  @Test
  void batchIdCommitsOnce() {
    assertThat(commitBatch(createCommit(new BatchIdentity("a", "rows"), 0, createInsert(1))))
        .isEqualTo(new Committed(1));
    assertThat(commitBatch(createCommit(new BatchIdentity("a", "rows"), 0, createInsert(1))))
        .isEqualTo(new CommitResult.Duplicate(1));
    assertThat(commitBatch(createCommit(new BatchIdentity("a", "other"), 1, createInsert(2))))
        .isEqualTo(new CommitResult.DigestMismatch(1));
    assertThat(store.getState().getLoadVersion()).isEqualTo(1);
    assertThat(store.getState().staging().openStagingIds()).isEmpty();
  }

  @Test
  void stepsDoNotCountAsOpenBatches() {
    for (int index = 0; index < StateEditor.MAX_OPEN_BATCH_COUNT; index++) {
      assertThat(store.applyCommand(new Command.BeginStep(0)))
          .isInstanceOf(CommandResult.BatchOpened.class);
      assertThat(store.applyCommand(new Command.BeginBatch(-1)))
          .isInstanceOf(CommandResult.BatchOpened.class);
    }

    assertThat(store.applyCommand(new Command.BeginBatch(0)))
        .isInstanceOf(CommandResult.Rejected.class);
    assertThat(store.applyCommand(new Command.BeginStep(-1)))
        .isInstanceOf(CommandResult.BatchOpened.class);
  }

  @Test
  void commitNeedsCopiesInTwoZonesOnceEveryNodeHasOne() {
    registerNode(0, "a");
    registerNode(2, "b");
    assertThat(commitBatch(createCommit(null, 0, createInsert(1)))).isEqualTo(new Committed(1));

    registerNode(1, "a");
    assertThat(commitBatch(createCommit(null, 1, createInsert(2))))
        .isEqualTo(new CommitResult.CopiesLost());

    registerNode(1, "c");
    assertThat(commitBatch(createCommit(null, 1, createInsert(2)))).isEqualTo(new Committed(2));
  }

  @Test
  void nodeWithoutAZoneCannotJoinZones() {
    IntStream.range(0, 3).forEach(id -> registerNode(id, "zone" + id));

    for (int nodeId : List.of(0, 3)) {
      assertThatThrownBy(() -> registerNode(nodeId, "")).hasMessageContaining("without --zone");
    }
  }

  @Test
  void repeatedCommitWithoutBatchIdFindsItsOutcome() {
    BatchCommit commit = createCommit(null, 0, createInsert(1));
    assertThat(commitBatch(commit)).isEqualTo(new Committed(1));
    applyCommand(new Command.AbortBatch(commit.stagingId()));
    assertThat(commitBatch(commit)).isEqualTo(new Committed(1));
    assertThat(store.getState().getLoadVersion()).isEqualTo(1);
  }

  @Test
  void discardReplacesAPartitionAndInvalidatesConcurrentKeyChecks(@TempDir Path directory)
      throws IOException {
    for (int key = 0; key < 3; key++) {
      commitBatch(createCommit(null, key, createInsert(key)));
    }
    BatchCommit concurrent = createCommit(null, 3, createInsert(9));
    assertThat(applyCommand(createDiscard(2)))
        .isEqualTo(new CommandResult.CommitDecided(new CommitResult.Conflict(3)));
    Command discard = createDiscard(3);
    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(applyCommand(discard))
          .isEqualTo(new CommandResult.CommitDecided(new Committed(4)));
    }
    assertThat(commitBatch(concurrent)).isEqualTo(new CommitResult.Conflict(4));

    store.writeSnapshot(directory.resolve("snapshot"));
    store = new MetadataStore();
    store.loadSnapshot(directory.resolve("snapshot"));
    MetadataState state = store.getState();
    assertThat(state.losses())
        .containsExactly(Map.entry(0, new PartitionLoss(4, 2, false, false, null, null)));
    assertThat(state.placement().getReplicaNodeIds(0)).containsExactly(2, 1);
    assertThat(state.staging().getPendingDeltas(0)).hasSize(1);
    assertThat(state.manifest().getEntry(0).statistics().countRows()).isEqualTo(1);
  }

  @Test
  void acceptanceWithoutAKeyCheckMustBeRepeated() {
    applyCommand(createDiscard(0));
    applyCommand(new Command.AcceptLosses(List.of(0), 1, null));
    assertThat(store.getState().countIncompletePartitions()).isEqualTo(1);
    applyCommand(new Command.AcceptLosses(List.of(0), 1, true));
    assertThat(store.getState().countIncompletePartitions()).isZero();
  }

  @Test
  void lossOfAnEarlierFormatNeedsOneCompleteRepairOfAllPartitions() {
    PartitionDelta delta = new PartitionDelta(0, Fixtures.createRowStatistics(1, 1), List.of(2, 1));
    applyCommand(new Command.DiscardPartitions(beginBatch(), 0, List.of(delta), null, null, null));
    assertThat(store.getState().losses())
        .containsEntry(0, new PartitionLoss(1, -1, false, null, null, ALL_PARTITIONS));

    applyCommand(createDiscard(1));
    applyCommand(new Command.RecordKeyRepair(2, false));
    applyCommand(new Command.AcceptLosses(List.of(0), 2, false));
    assertThat(store.getState().losses())
        .containsEntry(0, new PartitionLoss(2, 0, true, null, null, SKIPPED_PARTITIONS));

    applyCommand(new Command.RecordKeyRepair(2, true));
    assertThat(store.getState().losses())
        .containsEntry(0, new PartitionLoss(2, 0, true, false, null, null));
  }

  @Test
  void acceptanceCompletesOnlyItsOwnVersion() {
    applyCommand(createDiscard(0));
    commitBatch(createCommit(null, 1, createInsert(1)));

    applyCommand(new Command.AcceptLosses(List.of(0), 2, true));

    assertThat(store.countIncompletePartitions(0)).isZero();
    assertThat(store.countIncompletePartitions(1)).isEqualTo(1);
    assertThat(store.countIncompletePartitions(2)).isZero();
  }

  @Test
  void lateAcceptanceDoesNotCoverALaterLoss() {
    applyCommand(createDiscard(0));
    Command acceptance = new Command.AcceptLosses(List.of(0), 1, true);
    applyCommand(acceptance);
    assertThat(store.getState().countIncompletePartitions()).isZero();
    applyCommand(createDiscard(1));
    applyCommand(acceptance);
    assertThat(store.getState().countIncompletePartitions()).isEqualTo(1);
  }

  @Test
  void onlyOneOfTwoBatchesWithTheSameKeyCommitsUnchecked() {
    commitBatch(createCommit(null, 0, createInsert(1)));
    assertThat(commitBatch(createCommit(null, 0, createInsert(2)))).isEqualTo(new Committed(2));
    BatchCommit racing = createCommit(null, 0, createInsert(1));
    assertThat(commitBatch(racing)).isEqualTo(new Conflict(2));
    assertThat(
            commitBatch(
                new BatchCommit(
                    racing.stagingId(),
                    null,
                    2,
                    racing.tableWrites(),
                    racing.deltas(),
                    racing.stagedRevision(),
                    Map.of())))
        .isEqualTo(new Committed(3));
  }

  @Test
  void deleteConflictsWithAnInsertThatReferencesItsTableInEitherOrder() {
    changeCatalog(
        createTable("orders", new Distribution.Colocated(CUSTOMER_KEY), List.of(CUSTOMER_KEY)));
    TableWrite delete = new TableWrite(TABLE_ID, KeyRanges.EMPTY, true);
    TableWrite childInsert = new TableWrite(TABLE_ID + 1, KeyRanges.EMPTY, false);
    commitBatch(createCommit(null, 0, delete));
    assertThat(commitBatch(createCommit(null, 0, childInsert))).isEqualTo(new Conflict(1));
    commitBatch(createCommit(null, 1, childInsert));
    assertThat(commitBatch(createCommit(null, 1, delete))).isEqualTo(new Conflict(2));
  }

  @Test
  void checkOlderThanTheRetainedFootprintsConflicts() {
    for (int version = 0; version < 1_100; version++) {
      commitBatch(createCommit(null, version, createInsert(version)));
    }
    assertThat(commitBatch(createCommit(null, 0, createInsert(0)))).isEqualTo(new Conflict(1_100));
    assertThat(store.getManifest(1_090).loadVersion()).isEqualTo(1_090);
    assertSqlState(SqlState.INVALID_PARAMETER_VALUE, () -> store.getManifest(1));
  }

  @Test
  void deltaOnOneNodeIsRejected() {
    PartitionDelta delta =
        new PartitionDelta(0, Fixtures.createRowStatistics(1, 1), List.of(1, 1, 99));
    BatchCommit commit =
        new BatchCommit(beginBatch(), null, 0, List.of(), List.of(delta), getRevision(), Map.of());
    MetadataState before = store.getState();
    assertSqlState(SqlState.SERIALIZATION_FAILURE, () -> commitBatch(commit));
    assertThat(store.getState()).isSameAs(before);
  }

  @Test
  void holderThatRestartedDoesNotCountEvenIfItsOldProcessRegistersLate() {
    BatchCommit commit = createCommit(null, 0, createInsert(1));
    applyCommand(new Command.RegisterNode(new NodeInfo(0, "host", 0), 2L));
    assertThat(commitBatch(commit)).isEqualTo(new CommitResult.CopiesLost());
    applyCommand(new Command.RegisterNode(new NodeInfo(0, "host", 0), 1L));
    assertThat(commitBatch(commit)).isEqualTo(new CommitResult.CopiesLost());
    assertThat(
            commitBatch(
                new BatchCommit(
                    commit.stagingId(),
                    null,
                    0,
                    commit.tableWrites(),
                    commit.deltas(),
                    getRevision(),
                    Map.of())))
        .isEqualTo(new Committed(1));
  }

  @Test
  void dropCascadesAndFailsAnOpenBatch() {
    changeCatalog(
        createTable("orders", new Distribution.Colocated(CUSTOMER_KEY), List.of(CUSTOMER_KEY)));
    changeCatalog(createTable("notes", new Distribution.Replicated(), List.of(CUSTOMER_KEY)));
    changeCatalog(createView("recent", "orders"));
    changeCatalog(createView("top", "recent"));
    commitBatch(createCommit(null, 0, createInsert(1)));
    BatchCommit late = createCommit(null, 1, createInsert(2));
    assertSqlState(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        () ->
            changeCatalog(
                new CatalogChange.DropTables(
                    List.of(RelationName.createPublic("customers")), false, false)));

    assertThat(
            changeCatalog(
                new CatalogChange.DropTables(
                    List.of(
                        RelationName.createPublic("customers"),
                        RelationName.createPublic("absent")),
                    true,
                    true)))
        .containsExactly(
            "table \"absent\" does not exist, skipping",
            "drop cascades to table orders",
            "drop cascades to view recent",
            "drop cascades to view top",
            "drop cascades to a foreign key on table notes");
    assertThat(store.getState().manifest().getEntry(0).statistics().tables()).isEmpty();
    changeCatalog(createRootTable("customers"));
    assertThat(store.getState().catalog().tables()).extracting(Table::id).containsExactly(3, 4);
    assertSqlState(SqlState.SERIALIZATION_FAILURE, () -> commitBatch(late));
  }

  @Test
  void catalogChangesAreValidatedAndApplyOnce() {
    Command create = new Command.ChangeCatalog(-1, createRootTable("products"));
    applyCommand(create);
    applyCommand(create);
    assertSqlState(SqlState.DUPLICATE_TABLE, () -> changeCatalog(createRootTable("products")));
    changeCatalog(createView("first", "products"));
    changeCatalog(createView("second", "first"));
    assertSqlState(
        SqlState.INVALID_TABLE_DEFINITION, () -> changeCatalog(createView("first", "second")));
    assertSqlState(
        SqlState.WRONG_OBJECT_TYPE, () -> changeCatalog(createView("products", "first")));
    assertSqlState(SqlState.UNDEFINED_TABLE, () -> changeCatalog(createView("third", "absent")));
    commitBatch(createCommit(null, 0, createInsert(1)));
    Column column = new Column("required", DataType.BIGINT, false);
    assertSqlState(
        SqlState.NOT_NULL_VIOLATION,
        () -> changeCatalog(new CatalogChange.AddColumn(TABLE_ID, column, false)));
  }

  @Test
  void batchThatMissedANotNullColumnIsRejected() {
    BatchCommit commit = createCommit(null, 0, createInsert(1));
    changeCatalog(
        new CatalogChange.AddColumn(
            TABLE_ID, new Column("required", DataType.BIGINT, false), false));
    assertSqlState(SqlState.NOT_NULL_VIOLATION, () -> commitBatch(commit));
  }

  @Test
  void rollbackIsRecordedOnlyIfTheLogLacksTheVersion() {
    applyCommand(new Command.RecordRollback(0, store.getState().getVersion()));
    beginBatch();
    applyCommand(new Command.RecordRollback(0, new MetadataVersion(7, 1, 1, 1)));
    assertSqlState(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, this::beginBatch);
  }

  @Test
  void decommissioningKeepsEnoughNodes() {
    applyCommand(new Command.DecommissionNode(0));
    assertSqlState(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        () -> applyCommand(new Command.DecommissionNode(1)));
    assertSqlState(SqlState.UNDEFINED_OBJECT, () -> applyCommand(new Command.DecommissionNode(9)));
    applyCommand(new Command.RemoveNode(0));
    assertThat(store.getState().membership().nodes()).containsKey(0);
  }

  @Test
  void snapshotBetweenTheChunksOfACommitLosesNothing(@TempDir Path directory) throws IOException {
    BatchCommit first = createCommit(new BatchIdentity("first", "rows"), 0, createInsert(1));
    commitBatch(first);
    List<PartitionDelta> deltas =
        IntStream.range(-1, PARTITION_COUNT)
            .mapToObj(
                index ->
                    new PartitionDelta(
                        index, Fixtures.createRowStatistics(100, index + 0.1), List.of(0, 1)))
            .toList();
    List<Command> commands =
        CommitCodec.encodeCommit(
            new BatchCommit(beginBatch(), null, 1, List.of(), deltas, getRevision(), Map.of()),
            false);
    assertThat(commands).hasSize(2);
    applyCommand(commands.getFirst());
    Path file = directory.resolve("snapshot");
    store.writeSnapshot(file);
    CommandResult expectedResult = applyCommand(commands.getLast());
    MetadataState expectedState = store.getState();

    store = new MetadataStore();
    store.loadSnapshot(file);
    assertThat(applyCommand(commands.getLast())).isEqualTo(expectedResult);
    assertThat(store.getState()).isEqualTo(expectedState);
    assertThat(commitBatch(first)).isEqualTo(new Committed(1));
    assertThat(store.findBatch("first")).isPresent();
    assertThat(commitBatch(createCommit(null, 0, createInsert(1)))).isEqualTo(new Conflict(2));

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertSqlState(SqlState.DATA_CORRUPTED, () -> store.loadSnapshot(file));
  }

  @Test
  void remembersWrittenKeysAcrossSnapshots(@TempDir Path directory) throws IOException {
    commitBatch(createCommit(null, 0, createInsert(9)));
    commitBatch(createCommit(null, 1, createInsert(3)));
    Path file = directory.resolve("snapshot");
    store.writeSnapshot(file);
    store = new MetadataStore();
    store.loadSnapshot(file);

    assertThat(store.getWrittenKeys(TABLE_ID).bounds()).containsExactly(3, 3, 9, 9);
  }

  @Test
  void excludedBatchAfterTheCheckedVersionIsAConflict() {
    BatchExclusion exclusion = new BatchExclusion(1, "day_", List.of("a", "b"), null);
    commitBatch(createCommit(new BatchIdentity("day_old", "rows"), 0, createInsert(1)));
    commitBatch(createCommit(new BatchIdentity("day_a", "rows"), 1, createInsert(2)));

    assertThat(commitBatch(createExcludingCommit("day_b", exclusion, 3)))
        .isEqualTo(new Committed(3));
    commitBatch(createCommit(new BatchIdentity("day_c", "rows"), 3, createInsert(4)));
    assertThat(commitBatch(createExcludingCommit("day_d", exclusion, 5)))
        .isEqualTo(new Conflict(4));
  }

  private BatchCommit createExcludingCommit(String batchId, BatchExclusion exclusion, long key) {
    return createCommit(
        new BatchIdentity(batchId, "rows", exclusion, List.of()), 0, createInsert(key));
  }

  @Test
  void remembersStatementsByVersionAcrossSnapshots(@TempDir Path directory) throws IOException {
    StatementRecord first = new StatementRecord(7, List.of(DataType.TIMESTAMP), false);
    StatementRecord second = new StatementRecord(7, List.of(), true);
    commitStatements(first);
    commitStatements();
    commitStatements(second);
    Path file = directory.resolve("snapshot");
    store.writeSnapshot(file);
    store = new MetadataStore();
    store.loadSnapshot(file);

    assertThat(store.getStatement(7, 0)).isEqualTo(StatementRecord.createEmpty(7));
    assertThat(store.getStatement(7, 2)).isEqualTo(first);
    assertThat(store.getStatement(7, 3)).isEqualTo(second);

    commitStatements(
        new StatementRecord(
            8, Collections.nCopies(StatementHistory.MAX_ITEM_COUNT - 2, DataType.TEXT), false));
    assertThat(store.getStatement(7, 2)).isEqualTo(StatementRecord.createEmpty(7));
    assertThat(store.getStatement(7, 3)).isEqualTo(second);
  }

  private void commitStatements(StatementRecord... statements) {
    long version = store.getState().getLoadVersion();
    commitBatch(
        createCommit(
            new BatchIdentity("batch-" + version, "rows", null, List.of(statements)),
            version,
            createInsert(version)));
  }

  @Test
  void remembersReplacedNamesOfItsVersionAcrossSnapshots(@TempDir Path directory)
      throws IOException {
    String columnName = store.getState().catalog().getTable(TABLE_ID).columns().getFirst().name();
    changeCatalog(new CatalogChange.RenameColumn(TABLE_ID, 0, "previous"));
    assertThat(store.listReplacedNames(0)).isEmpty();
    changeCatalog(
        new CatalogChange.AddColumn(TABLE_ID, new Column(columnName, DataType.TEXT, true), false));
    changeCatalog(new CatalogChange.RenameTable(TABLE_ID, RelationName.createPublic("clients")));
    Path file = directory.resolve("snapshot");
    store.writeSnapshot(file);
    store = new MetadataStore();
    store.loadSnapshot(file);

    assertThat(store.listReplacedNames(0))
        .map(RelationName::toString)
        .containsExactlyInAnyOrder("customers", "clients");
    assertThat(store.listReplacedNames(1)).isEmpty();
  }

  @Test
  void assumesAnyKeyInASnapshotWithoutWrittenKeys() {
    CommitHistory history =
        new CommitHistory(
            new CommitHistory.Contents(
                Map.of(), Map.of(), Map.of(), Map.of(), List.of(), null, null, null),
            store.getState().catalog());

    assertThat(history.getWrittenKeys(TABLE_ID)).isEqualTo(KeyRanges.ALL);
  }

  private static CatalogChange createView(String name, String dependency) {
    RelationName source = RelationName.createPublic(dependency);
    return new CatalogChange.CreateView(
        new View(
            0,
            RelationName.createPublic(name),
            List.of(new Column("id", DataType.BIGINT, true)),
            "TABLE " + dependency,
            List.of(new View.Dependency(source, true, source, 1)),
            List.of(),
            null,
            List.of(),
            true,
            null),
        true,
        null);
  }

  private static TableWrite createInsert(long key) {
    return new TableWrite(TABLE_ID, KeyRanges.coverValues(new long[] {key}), false);
  }

  private BatchCommit createCommit(BatchIdentity identity, long checkedVersion, TableWrite write) {
    PartitionDelta delta = new PartitionDelta(0, Fixtures.createRowStatistics(1, 1), List.of(0, 1));
    return new BatchCommit(
        beginBatch(),
        identity,
        checkedVersion,
        List.of(write),
        List.of(delta),
        getRevision(),
        Map.of());
  }

  private Command createDiscard(long checkedVersion) {
    PartitionDelta delta = new PartitionDelta(0, Fixtures.createRowStatistics(1, 1), List.of(2, 1));
    return new Command.DiscardPartitions(
        beginBatch(), checkedVersion, List.of(delta), getRevision(), Map.of(), Map.of());
  }

  private void registerNode(int nodeId, String zone) {
    applyCommand(
        new Command.RegisterNode(new NodeInfo(nodeId, "host", nodeId, new Location(zone, "")), 1L));
  }

  private long getRevision() {
    return store.getState().revision();
  }

  private long beginBatch() {
    return ((CommandResult.BatchOpened) applyCommand(new Command.BeginBatch(-1))).stagingId();
  }

  private CommitResult commitBatch(BatchCommit commit) {
    List<CommandResult> results =
        CommitCodec.encodeCommit(commit, false).stream().map(this::applyCommand).toList();
    return ((CommandResult.CommitDecided) results.getLast()).result();
  }

  private List<String> changeCatalog(CatalogChange change) {
    return ((CommandResult.Applied)
            applyCommand(new Command.ChangeCatalog(++lastRequestId, change)))
        .notices();
  }

  private CommandResult applyCommand(Command command) {
    CommandResult result = store.applyCommand(command);
    if (result instanceof CommandResult.Rejected rejected) {
      throw rejected.error().toException();
    }
    return result;
  }
}
