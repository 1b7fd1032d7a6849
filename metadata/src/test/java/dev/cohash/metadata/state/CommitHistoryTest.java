package dev.cohash.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bounds of the recorded writes. Table 2 references table 1, and table 3 is unrelated. */
class CommitHistoryTest {
  private static final int EVICTING_COMMIT_COUNT = 1_030;

  private final MetadataStore store = new MetadataStore();

  @BeforeEach
  void createCluster() {
    store.applyCommand(new Command.CreateCluster(7, 4, 2, 2));
    IntStream.range(0, 2)
        .forEach(
            id -> store.applyCommand(new Command.RegisterNode(new NodeInfo(id, "host", id), 1L)));
    store.applyCommand(new Command.ChangeCatalog(1, Fixtures.createRootTable("parent")));
    store.applyCommand(
        new Command.ChangeCatalog(
            2,
            Fixtures.createTable(
                "child",
                new Distribution.Hashed(List.of(0)),
                List.of(new ForeignKey(List.of(0), 1)))));
    store.applyCommand(new Command.ChangeCatalog(3, Fixtures.createRootTable("unrelated")));
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, true, true",
    "3, 2, false, true",
    "2, 1, false, true",
    "2, 1, true, false",
    "1, 2, false, false",
    "1, 1, false, false"
  })
  void longBatchConflictsOnlyWithWritesOfRelatedTables(
      int concurrentTableId, int tableId, boolean removesRows, boolean isCommitted) {
    evictWrites(concurrentTableId);

    CommitResult result =
        commitWrite(
            new TableWrite(tableId, KeyRanges.EMPTY, removesRows), 0, TransactionChanges.NONE);

    assertThat(result instanceof CommitResult.Committed).isEqualTo(isCommitted);
  }

  @Test
  void longBatchConflictsWithADiscard() {
    store.applyCommand(
        new Command.DiscardPartitions(
            beginBatch(), 0, createDeltas(), store.getState().revision(), Map.of(), Map.of()));
    evictWrites(3);

    assertThat(commitWrite(new TableWrite(1, KeyRanges.EMPTY, false), 0, TransactionChanges.NONE))
        .isInstanceOf(CommitResult.Conflict.class);
  }

  @Test
  void longBatchOfAnEarlierFormatConflictsAgainInAReplay() {
    evictWrites(3);

    assertThat(commitWrite(new TableWrite(1, KeyRanges.EMPTY, false), 0, null))
        .isInstanceOf(CommitResult.Conflict.class);
  }

  @Test
  void writtenKeysOfAllTablesAreBoundedAndCoverEveryKey() {
    long[] keys = LongStream.range(0, 8192).map(index -> 10 * index).toArray();
    List<Integer> tableIds = IntStream.range(4, 304).boxed().toList();
    for (int tableId : tableIds) {
      store.applyCommand(
          new Command.ChangeCatalog(tableId, Fixtures.createRootTable("table_" + tableId)));
      commitWrite(
          new TableWrite(tableId, KeyRanges.coverValues(keys), false),
          store.getState().getLoadVersion(),
          TransactionChanges.NONE);
    }

    List<KeyRanges> writtenKeys = tableIds.stream().map(store::getWrittenKeys).toList();
    assertThat(writtenKeys.stream().mapToLong(ranges -> ranges.bounds().length).sum())
        .isLessThanOrEqualTo(CommitHistory.MAX_WRITTEN_BOUND_COUNT + 2L * tableIds.size());
    assertThat(writtenKeys).allMatch(ranges -> LongStream.of(keys).allMatch(ranges::containsValue));
  }

  private void evictWrites(int tableId) {
    for (int index = 0; index < EVICTING_COMMIT_COUNT; index++) {
      assertThat(
              commitWrite(
                  new TableWrite(tableId, KeyRanges.EMPTY, false),
                  store.getState().getLoadVersion(),
                  TransactionChanges.NONE))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  private CommitResult commitWrite(
      TableWrite write, long checkedVersion, @Nullable TransactionChanges changes) {
    BatchCommit commit =
        new BatchCommit(
            beginBatch(),
            null,
            checkedVersion,
            List.of(write),
            createDeltas(),
            store.getState().revision(),
            Map.of(),
            changes);
    List<CommandResult> results =
        CommitCodec.encodeCommit(commit, false).stream().map(store::applyCommand).toList();
    return ((CommandResult.CommitDecided) results.getLast()).result();
  }

  private static List<PartitionDelta> createDeltas() {
    return List.of(new PartitionDelta(0, PartitionStatistics.EMPTY, List.of(0, 1)));
  }

  private long beginBatch() {
    return ((CommandResult.BatchOpened) store.applyCommand(new Command.BeginBatch(-1))).stagingId();
  }
}
