package dev.cohash.metadata.state;

import static dev.cohash.metadata.Fixtures.TABLE_ID;
import static dev.cohash.metadata.Fixtures.assertSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateLimitsTest {
  /** Admits the statistics of 100 columns in one partition, but not in two. */
  private static final StateLimits SMALL_LIMITS = new StateLimits(60_000);

  private MetadataStore store = new MetadataStore();
  private StateLimits limits = SMALL_LIMITS;
  private long lastRequestId;

  @BeforeEach
  void createCluster() {
    applyCommand(new Command.CreateCluster(7, 4, 1, 1));
    applyCommand(new Command.RegisterNode(new NodeInfo(0, "host", 0), 1L));
    changeCatalog(Fixtures.createRootTable("sales"));
  }

  @Test
  void refusesStatisticsPastTheLimit() {
    commitBatch("first", 0, Fixtures.createRowStatistics(100, 1));

    assertRefused(() -> commitBatch("second", 1, Fixtures.createRowStatistics(100, 1)));

    assertThat(store.getState().getLoadVersion()).isEqualTo(1);
    assertThat(store.findBatch("second")).isEmpty();
  }

  @Test
  void stateThatIsPastTheLimitTakesBatchesThatDoNotGrowIt() {
    limits = StateLimits.NONE;
    commitBatch("first", 0, Fixtures.createRowStatistics(1_000, 1));
    limits = SMALL_LIMITS;

    commitBatch("second", 0, Fixtures.createRowStatistics(1_000, 1));
    changeCatalog(
        new CatalogChange.DropTables(List.of(RelationName.createPublic("sales")), false, false));

    assertThat(store.getState().getLoadVersion()).isEqualTo(2);
  }

  @Test
  void refusesDefinitionsPastTheLimitAgainOnARetry() {
    Command command = new Command.ChangeCatalog(99, Fixtures.createRootTable("n".repeat(5_000)));

    assertRefused(() -> applyCommand(command));
    assertRefused(() -> applyCommand(command));

    assertThat(store.getState().catalog().tables()).hasSize(1);
  }

  @Test
  void countsBatchIdsAcrossASnapshot(@TempDir Path directory) throws IOException {
    PartitionStatistics statistics = Fixtures.createRowStatistics(1, 1);
    for (int index = 0; index < 50; index++) {
      commitBatch("%0100d".formatted(index), 0, statistics);
    }
    assertRefused(() -> commitBatch("last", 0, statistics));
    store.writeSnapshot(directory.resolve("snapshot"));
    store = new MetadataStore();
    store.loadSnapshot(directory.resolve("snapshot"));

    assertRefused(() -> commitBatch("last", 0, statistics));
  }

  @Test
  void refusesMoreRowsThanANodeCanNumber() {
    commitBatch(
        "first",
        0,
        new PartitionStatistics(
            Map.of(
                TABLE_ID,
                new TableStatistics(
                    Integer.MAX_VALUE,
                    1,
                    Fixtures.createRowStatistics(1, 1).getTable(TABLE_ID).columns()))));

    assertRefused(() -> commitBatch("second", 0, Fixtures.createRowStatistics(1, 1)));
  }

  private static void assertRefused(ThrowingCallable call) {
    assertSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED, call);
  }

  private void commitBatch(String batchId, int partitionIndex, PartitionStatistics statistics) {
    BatchCommit commit =
        new BatchCommit(
            ((CommandResult.BatchOpened) applyCommand(new Command.BeginBatch(0))).stagingId(),
            new BatchIdentity(batchId, "digest"),
            store.getState().getLoadVersion(),
            List.of(),
            List.of(new PartitionDelta(partitionIndex, statistics, List.of(0))),
            store.getState().revision(),
            Map.of());
    CommitCodec.encodeCommit(commit, false).forEach(this::applyCommand);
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
}
