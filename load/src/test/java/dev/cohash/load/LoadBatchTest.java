package dev.cohash.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.DeleteAction;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.storage.ReplicaStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each table has a primary key and one more column, which is the parent key of a child table. */
class LoadBatchTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", DataType.BIGINT, false), new Column("value", DataType.BIGINT, true));
  private static final long SPLIT_THRESHOLD = 1_000;

  @TempDir static Path directory;
  private static LoadCluster cluster;
  private static int tableCount;

  private Table customers;
  private Table orders;
  private Table lines;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new LoadCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTables() {
    customers =
        cluster.createTable(
            new Table(
                0,
                RelationName.createPublic("table_" + tableCount++),
                COLUMNS,
                List.of(0),
                List.of(),
                new Distribution.Hashed(List.of(0)),
                SPLIT_THRESHOLD,
                DeleteAction.RESTRICT));
    orders = createChildTable(customers, DeleteAction.RESTRICT);
    lines = createChildTable(orders, DeleteAction.CASCADE);
  }

  @Test
  void storesDescendantsWithTheirRootInAnyStatementOrder() {
    commitBatch(
        batch -> {
          insertRows(batch, lines, createRows(0, 400, id -> id / 2));
          insertRows(batch, orders, createRows(0, 200, id -> id / 2));
          insertRows(batch, customers, createRows(0, 100, _ -> 0L));
        });
    commitBatch(batch -> insertRows(batch, lines, createRows(400, 600, id -> id - 400)));

    assertThat(cluster.readRows(lines)).hasSize(600);
    for (int partitionIndex = 0; partitionIndex < LoadCluster.PARTITION_COUNT; partitionIndex++) {
      assertThat(cluster.readRows(lines, partitionIndex))
          .extracting(row -> computePartition((Long) row.getLast() / 2))
          .containsOnly(partitionIndex);
    }
  }

  @Test
  void hashesARowWithoutAParentOnItsOwnKey() {
    commitBatch(batch -> insertRows(batch, orders, createRows(7, 8, _ -> null)));

    assertThat(cluster.readRows(orders, computePartition(7)))
        .containsExactly(Arrays.asList(7L, null));
  }

  @Test
  void copiesAnInputOfManyBlocks() throws IOException {
    List<List<Object>> rows = createRows(0, 300_000, id -> id * id);
    String csv =
        rows.stream()
            .map(row -> row.getFirst() + "," + row.getLast())
            .collect(Collectors.joining("\n"));
    CopyOptions options =
        new CopyOptions(
            CopyOptions.Format.CSV,
            CopyOptions.Header.PRESENT,
            ',',
            "",
            '"',
            '"',
            Set.of(),
            Set.of());
    try (LoadBatch batch = cluster.openBatch(() -> false)) {
      batch.copyRows(
          new ByteArrayInputStream(("id,value\n" + csv).getBytes(UTF_8)),
          SessionMemory.UNLIMITED,
          customers,
          List.of(0, 1),
          ColumnDefaults.NONE,
          _ -> {},
          options,
          ConflictAction.ERROR,
          ZoneOffset.UTC,
          DateOrder.UNSPECIFIED);
      batch.commitBatch(null);
    }

    assertThat(
            cluster.readRows(customers).stream()
                .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
                .toList())
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, UNIQUE_VIOLATION", "5, 0, UNIQUE_VIOLATION", "6, 99, FOREIGN_KEY_VIOLATION"})
  void keyViolationRejectsTheWholeBatch(long orderId, long customerId, SqlState expected) {
    loadHierarchy();

    assertFailure(
        expected,
        batch -> {
          insertRows(batch, orders, createRows(5, 6, _ -> 1L));
          insertRows(batch, orders, List.of(List.of(orderId, customerId)));
        });

    assertThat(cluster.readRows(orders))
        .containsExactlyInAnyOrderElementsOf(createRows(0, 2, id -> id));
  }

  @ParameterizedTest
  @CsvSource({"IGNORE, 0", "REPLACE, 9"})
  void appliesTheConflictActionToStoredKeysOnly(ConflictAction action, long expectedValue) {
    loadHierarchy();

    commitBatch(batch -> writeRows(batch, customers, createRows(1, 3, _ -> 9L), action));

    assertThat(cluster.readRows(customers))
        .containsExactlyInAnyOrder(List.of(0L, 0L), List.of(1L, expectedValue), List.of(2L, 9L));
  }

  /**
   * The large batch is withheld from queries for a moment. A slow machine can only hide a failure.
   */
  @ParameterizedTest
  @CsvSource({"IGNORE", "ERROR"})
  void reportsAStoredKeyOnlyOnceQueriesSeeIt(ConflictAction action) {
    MetadataService metadata = cluster.getMetadata();
    long nextVersion = metadata.getLastKnownState().getLoadVersion() + 1;
    CompletableFuture<Void> largeBatch =
        CompletableFuture.runAsync(
            () ->
                commitBatch(batch -> insertRows(batch, customers, createRows(0, 300_000, _ -> 0L))),
            Thread::startVirtualThread);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> metadata.getLastKnownState().getLoadVersion() >= nextVersion);

    try (LoadBatch batch = cluster.openBatch(() -> false)) {
      writeRows(batch, customers, createRows(0, 1, _ -> 1L), action);
      if (action == ConflictAction.ERROR) {
        assertSqlState(SqlState.UNIQUE_VIOLATION, () -> batch.commitBatch(null));
      }
      assertThat(metadata.readVisibleState(Duration.ofMinutes(1)).state().getLoadVersion())
          .isEqualTo(nextVersion);
    } finally {
      largeBatch.join();
    }
  }

  @Test
  void upsertOfAParentKeyMovesTheDescendants() {
    loadHierarchy();
    long customerId =
        LongStream.range(2, 100)
            .filter(id -> computePartition(id) != computePartition(0))
            .findFirst()
            .orElseThrow();

    commitBatch(
        batch -> {
          insertRows(batch, customers, List.of(List.of(customerId, 0L)));
          writeRows(batch, orders, List.of(List.of(0L, customerId)), ConflictAction.REPLACE);
        });

    assertThat(cluster.readRows(lines, computePartition(customerId))).contains(List.of(0L, 0L));
    assertThat(cluster.readRows(lines)).hasSize(2);
  }

  @Test
  void deletionCascadesOrIsRestrictedAsTheChildTableSays() {
    loadHierarchy();

    assertFailure(SqlState.FOREIGN_KEY_VIOLATION, batch -> deleteRow(batch, customers, 0));
    commitBatch(batch -> deleteRow(batch, orders, 0));

    assertThat(cluster.readRows(customers)).hasSize(2);
    assertThat(cluster.readRows(lines)).containsExactly(List.of(1L, 1L));
  }

  @Test
  void rejectsAChildOfARowThatTheBatchDeletes() {
    loadHierarchy();

    assertFailure(
        SqlState.FOREIGN_KEY_VIOLATION,
        batch -> {
          deleteRow(batch, orders, 0);
          insertRows(batch, lines, createRows(5, 6, _ -> 0L));
        });
  }

  @Test
  void rejectsADeletionOfARowThatChangedAfterItWasRead() {
    loadHierarchy();

    assertFailure(
        SqlState.SERIALIZATION_FAILURE,
        batch -> {
          deleteRow(batch, lines, 0);
          commitBatch(
              other -> writeRows(other, lines, createRows(0, 1, _ -> 1L), ConflictAction.REPLACE));
        });

    assertThat(cluster.readRows(lines)).contains(List.of(0L, 1L));
  }

  @Test
  void waitsForAConflictingClaimAndEndsItAfterItsTimeout() {
    MetadataService metadata = cluster.getMetadata();
    List<TableWrite> writes =
        List.of(new TableWrite(customers.id(), KeyRanges.coverValues(new long[] {7}), false));
    PriorityClaim claim = new PriorityClaim(metadata.beginBatch(), writes, 50);
    metadata.claimPriority(claim);

    commitBatch(batch -> insertRows(batch, customers, createRows(0, 5, id -> id)));
    assertThat(metadata.listPriorityClaims()).hasSize(1);
    commitBatch(batch -> insertRows(batch, customers, createRows(5, 10, id -> id)));
    await().atMost(Duration.ofMinutes(2)).until(() -> metadata.listPriorityClaims().isEmpty());
  }

  @Test
  void createsADeletedSpoolDirectoryAgain() throws IOException {
    Files.move(directory.resolve("spool"), directory.resolve("deleted-spool"));

    commitBatch(batch -> insertRows(batch, customers, createRows(0, 10, id -> id)));

    assertThat(cluster.readRows(customers)).hasSize(10);
  }

  @Test
  void skippedRowHasTwoCopiesBeforeTheCommit() {
    int partitionIndex = computePartition(7);
    List<Integer> replicaIds =
        cluster.getMetadata().getLastKnownState().placement().getReplicaNodeIds(partitionIndex);
    int substituteId =
        Iterables.getOnlyElement(Sets.difference(Set.of(0, 1, 2), Set.copyOf(replicaIds)));
    ReplicaStore substitute = cluster.getStore(substituteId);
    Consumer<LoadBatch> insertion =
        batch -> writeRows(batch, customers, createRows(7, 8, id -> id), ConflictAction.IGNORE);
    cluster.stopNode(replicaIds.getFirst());
    try {
      commitBatch(insertion);
      long stagingId = Collections.max(substitute.listStagingIds());
      substitute.dropStagedBatch(stagingId);

      List<Integer> deltaCounts = new ArrayList<>();
      Runnable counter = () -> deltaCounts.add(substitute.getDeltaCount(stagingId, partitionIndex));
      try (LoadBatch retry = cluster.openBatch(() -> runBeforeCommitAttempt(counter))) {
        insertion.accept(retry);
        retry.commitBatch(null);
      }

      assertThat(deltaCounts).containsOnly(1);
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void skippedRowNeedsNoCopiesOfOtherPartitions() {
    Placement placement = cluster.getMetadata().getLastKnownState().placement();
    Set<Integer> replicaIds = Set.copyOf(placement.getReplicaNodeIds(computePartition(7)));
    cluster.stopNode(Iterables.getOnlyElement(Sets.difference(Set.of(0, 1, 2), replicaIds)));
    try {
      commitBatch(batch -> insertRows(batch, customers, createRows(0, 100, id -> id)));
      assertThat(cluster.readRows(customers)).hasSize(100);
      // Without a staged delta, the stopped node's partitions cannot regain a second copy.
      for (int nodeId : replicaIds) {
        ReplicaStore store = cluster.getStore(nodeId);
        store.listStagingIds().forEach(store::dropStagedBatch);
      }

      commitBatch(
          batch -> writeRows(batch, customers, createRows(7, 8, _ -> 0L), ConflictAction.IGNORE));

      assertThat(cluster.readRows(customers)).hasSize(100).contains(List.of(7L, 7L));
    } finally {
      cluster.startNodes();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void deletionThatOutlastsTheCommitHistoryConflictsOnlyByKey(
      long replacedId, boolean isCommitted) {
    commitBatch(batch -> insertRows(batch, customers, createRows(0, 2, _ -> 0L)));
    try (LoadBatch deletion = cluster.openBatch(() -> false)) {
      deletion.retainConcurrentWrites(
          customers, cluster.getMetadata().getLastKnownState().getLoadVersion());
      deleteRow(deletion, customers, 0);
      for (long id : new long[] {replacedId, 2}) {
        commitBatch(
            batch ->
                writeRows(
                    batch, customers, createRows(id, id + 1, _ -> 1L), ConflictAction.REPLACE));
      }
      evictCommitHistory(customers);

      if (isCommitted) {
        deletion.commitBatch(null);
      } else {
        assertSqlState(SqlState.SERIALIZATION_FAILURE, () -> deletion.commitBatch(null));
      }
    }
    assertThat(cluster.readRows(customers)).hasSize(isCommitted ? 2 : 3);
  }

  @Test
  void batchWhoseAttemptsOutlastTheCommitHistoryClaimsWholeTables() {
    commitBatch(batch -> insertRows(batch, customers, createRows(0, 1, id -> id)));
    MetadataService metadata = cluster.getMetadata();
    List<TableWrite> otherWrites =
        List.of(new TableWrite(customers.id(), KeyRanges.coverValues(new long[] {9}), false));
    Runnable concurrentWriter =
        () -> {
          if (metadata.listPriorityClaims().stream()
              .noneMatch(
                  claim ->
                      claim.conflictsWith(otherWrites, metadata.getLastKnownState().catalog()))) {
            commitWrites(otherWrites);
            evictCommitHistory(customers);
          }
        };
    try (LoadBatch batch = cluster.openBatch(() -> runBeforeCommitAttempt(concurrentWriter))) {
      insertRows(batch, orders, createRows(0, 1, id -> id));
      batch.commitBatch(null);
    }

    assertThat(cluster.readRows(orders)).hasSize(1);
    await().atMost(Duration.ofMinutes(2)).until(() -> metadata.listPriorityClaims().isEmpty());
  }

  @Test
  void batchIdCommitsOnceWhateverTheRowOrder() {
    List<List<Object>> rows = createRows(0, 10, id -> id);
    List<LoadResult> results = new ArrayList<>();
    for (List<List<Object>> sentRows : List.of(rows, rows.reversed())) {
      try (LoadBatch batch = cluster.openBatch(() -> false)) {
        insertRows(batch, customers, sentRows);
        results.add(batch.commitBatch("resent"));
      }
    }

    long loadVersion = cluster.getMetadata().getLastKnownState().getLoadVersion();
    assertThat(results)
        .containsExactly(new LoadResult(loadVersion, false), new LoadResult(loadVersion, true));
    assertThat(cluster.readRows(customers)).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void spreadsTheChildrenOfAHeavyKeyWithCopiesOfItsRow() {
    commitBatch(
        batch -> {
          insertRows(batch, customers, createRows(0, 1, _ -> 3L));
          insertRows(batch, orders, createRows(0, 6 * SPLIT_THRESHOLD, _ -> 0L));
        });

    assertThat(cluster.readRows(orders)).hasSize(6 * (int) SPLIT_THRESHOLD);
    for (int partitionIndex = 0; partitionIndex < LoadCluster.PARTITION_COUNT; partitionIndex++) {
      assertThat(cluster.readRows(customers, partitionIndex)).containsExactly(List.of(0L, 3L));
      assertThat(cluster.readRows(orders, partitionIndex)).hasSizeBetween(800, 1_200);
    }
  }

  @Test
  void cancelledBatchStoresNothing() {
    AtomicBoolean isCancelled = new AtomicBoolean();
    try (LoadBatch batch = cluster.openBatch(isCancelled::get)) {
      insertRows(batch, customers, createRows(0, 10, id -> id));
      isCancelled.set(true);
      assertSqlState(SqlState.QUERY_CANCELED, () -> batch.commitBatch(null));
    }

    assertThat(cluster.readRows(customers)).isEmpty();
  }

  @Test
  void checksKeysAndCommitsWhileANodeIsDown() {
    commitBatch(batch -> insertRows(batch, customers, createRows(0, 100, id -> id)));
    cluster.stopNode(0);
    try {
      commitBatch(batch -> insertRows(batch, orders, createRows(0, 100, id -> id)));
      assertFailure(
          SqlState.UNIQUE_VIOLATION,
          batch -> insertRows(batch, orders, createRows(99, 200, _ -> 0L)));
    } finally {
      cluster.startNodes();
    }

    assertThat(cluster.readRows(orders))
        .containsExactlyInAnyOrderElementsOf(createRows(0, 100, id -> id));
  }

  /** Loads customers 0 and 1, each with one order and one line of the same id. */
  private void loadHierarchy() {
    commitBatch(
        batch -> {
          insertRows(batch, customers, createRows(0, 2, _ -> 0L));
          insertRows(batch, orders, createRows(0, 2, id -> id));
          insertRows(batch, lines, createRows(0, 2, id -> id));
        });
  }

  /** A cancellation check that runs {@code action} if the committer itself makes it. */
  private static boolean runBeforeCommitAttempt(Runnable action) {
    boolean isCommitter =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .dropWhile(frame -> !frame.getMethodName().equals("checkCancellation"))
                        .limit(2)
                        .anyMatch(
                            frame -> frame.getClassName().equals(BatchCommitter.class.getName())));
    if (isCommitter) {
      action.run();
    }
    return false;
  }

  /** Commits a write with more key ranges than the history keeps. */
  private static void evictCommitHistory(Table table) {
    KeyRanges hashes = new KeyRanges(LongStream.range(0, (2 << 20) + 2).toArray());
    commitWrites(
        List.of(
            new TableWrite(
                table.id(),
                KeyRanges.EMPTY,
                false,
                TableWrite.NO_READ_VERSION,
                KeyRanges.EMPTY,
                hashes,
                false)));
  }

  private static void commitWrites(List<TableWrite> writes) {
    MetadataService metadata = cluster.getMetadata();
    assertThat(
            metadata.commitBatch(
                new BatchCommit(
                    metadata.beginBatch(),
                    null,
                    metadata.getLastKnownState().getLoadVersion(),
                    writes,
                    List.of(),
                    metadata.getRevision(),
                    Map.of(),
                    TransactionChanges.NONE)))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private static Table createChildTable(Table parent, DeleteAction onParentDelete) {
    ForeignKey parentKey = new ForeignKey(List.of(1), parent.id());
    return cluster.createTable(
        new Table(
            0,
            RelationName.createPublic("table_" + tableCount++),
            COLUMNS,
            List.of(0),
            List.of(parentKey),
            new Distribution.Colocated(parentKey),
            null,
            onParentDelete));
  }

  private static List<List<Object>> createRows(
      long startId, long endId, LongFunction<Long> values) {
    return LongStream.range(startId, endId)
        .mapToObj(id -> Arrays.<Object>asList(id, values.apply(id)))
        .toList();
  }

  private static int computePartition(long key) {
    return PartitionHash.computePartition(
        List.of(DataType.BIGINT), List.of(key), LoadCluster.PARTITION_COUNT);
  }

  private static void insertRows(LoadBatch batch, Table table, List<List<Object>> rows) {
    writeRows(batch, table, rows, ConflictAction.ERROR);
  }

  private static void writeRows(
      LoadBatch batch, Table table, List<List<Object>> rows, ConflictAction onConflict) {
    batch.insertRows(
        table,
        Batch.fromRows(List.of(DataType.BIGINT, DataType.BIGINT), rows),
        ColumnDefaults.NONE,
        onConflict);
  }

  private static void deleteRow(LoadBatch batch, Table table, long id) {
    Batch keys = Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(id)));
    var _ =
        batch.applyChanges(
            table,
            List.of(RowChange.fromRange(RowChange.Kind.DELETE, 0, 1)),
            keys,
            cluster.getMetadata().getLastKnownState().getLoadVersion());
  }

  private static void commitBatch(Consumer<LoadBatch> statements) {
    try (LoadBatch batch = cluster.openBatch(() -> false)) {
      statements.accept(batch);
      batch.commitBatch(null);
    }
  }

  private static void assertFailure(SqlState expected, Consumer<LoadBatch> statements) {
    assertSqlState(expected, () -> commitBatch(statements));
  }

  private static void assertSqlState(SqlState expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SqlException.class,
            failure ->
                assertThat(failure.getSqlState()).as(failure.getMessage()).isEqualTo(expected));
  }
}
