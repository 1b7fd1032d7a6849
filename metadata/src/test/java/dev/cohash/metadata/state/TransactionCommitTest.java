package dev.cohash.metadata.state;

import static dev.cohash.metadata.Fixtures.TABLE_ID;
import static dev.cohash.metadata.Fixtures.assertSqlState;
import static dev.cohash.metadata.Fixtures.createRootTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.commit.AccessCheck;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.commit.WrittenTable;
import dev.cohash.rpc.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log entry that commits rows together with schema changes. */
class TransactionCommitTest {
  private MetadataStore store = new MetadataStore();
  private int newTableId;

  @BeforeEach
  void createCluster() {
    applyCommand(new Command.CreateCluster(7, 4, 2, 2));
    IntStream.range(0, 2)
        .forEach(id -> applyCommand(new Command.RegisterNode(new NodeInfo(id, "host", id), 1L)));
    applyCommand(new Command.ChangeCatalog(1, createRootTable("prices")));
    newTableId =
        ((CommandResult.TableIdReserved) applyCommand(new Command.ReserveTableId())).tableId();
  }

  @Test
  void showsTheOldTableUntilItsWithheldReplacementIsPublished(@TempDir Path directory)
      throws IOException {
    commitRow(newTableId, createReplacement(), true);
    store.writeSnapshot(directory.resolve("snapshot"));
    store = new MetadataStore();
    store.loadSnapshot(directory.resolve("snapshot"));

    assertThat(listVisibleTableIds()).containsExactly(TABLE_ID);
    assertThat(store.getState().transactions().streamRetainedTableIds()).containsExactly(TABLE_ID);
    applyCommand(new Command.PublishVersion(1));
    assertThat(listVisibleTableIds()).containsExactly(newTableId);
    assertThat(store.getState().transactions().streamRetainedTableIds()).isEmpty();
  }

  @Test
  void publishesAWithheldSchemaChangeBeforeTheNextOne() {
    commitRow(newTableId, createReplacement(), true);
    applyCommand(new Command.ChangeCatalog(2, createRootTable("later")));

    assertThat(store.getState().getVisibleVersion()).isEqualTo(1);
    assertThat(listVisibleTableIds()).containsExactly(newTableId, newTableId + 1);
  }

  @Test
  void keepsTheTableOfACommitThatPrecedesTheReleaseOfItsId() {
    commitRow(newTableId, createReplacement(), false);
    applyCommand(new Command.ReleaseTableIds(List.of(newTableId)));

    assertThat(listVisibleTableIds()).containsExactly(newTableId);
    assertThat(store.getState().manifest().hasRows(newTableId)).isTrue();
  }

  @Test
  void rejectsACommitThatFollowsTheReleaseOfItsId() {
    applyCommand(new Command.ReleaseTableIds(List.of(newTableId)));

    assertSqlState(
        SqlState.SERIALIZATION_FAILURE, () -> commitRow(newTableId, createReplacement(), false));
    assertThat(listVisibleTableIds()).containsExactly(TABLE_ID);
    assertThat(store.getState().getLoadVersion()).isZero();
  }

  @Test
  void rejectsTheCommitOfADroppedRole() {
    TransactionChanges changes =
        new TransactionChanges(
            List.of(new AccessCheck(0, 99, new Requirement.AnyWrite())), List.of(), Map.of());

    assertSqlState(SqlState.INSUFFICIENT_PRIVILEGE, () -> commitRow(TABLE_ID, changes, false));
  }

  @Test
  void ignoresTheRemovedRowsOfATableThatNoLongerExists() {
    commitRow(newTableId, createReplacement(), false);
    commitRow(newTableId, TransactionChanges.NONE, false);

    assertThat(store.getState().manifest().getEntry(0).statistics().tables())
        .containsOnlyKeys(newTableId);
  }

  @Test
  void rejectsRowsThatWereStagedBeforeAColumnWasRenamed() {
    WrittenTable written = WrittenTable.fromTable(store.getState().catalog().getTable(TABLE_ID));
    applyCommand(
        new Command.ChangeCatalog(2, new CatalogChange.RenameColumn(TABLE_ID, 0, "other")));
    TransactionChanges changes = TransactionChanges.NONE.withWrittenTables(List.of(written));

    assertSqlState(SqlState.SERIALIZATION_FAILURE, () -> commitRow(TABLE_ID, changes, false));
  }

  private TransactionChanges createReplacement() {
    Table table = store.getState().catalog().getTable(TABLE_ID);
    return new TransactionChanges(
        List.of(),
        List.of(
            new CatalogChange.CheckRelations(List.of(table), List.of()),
            new CatalogChange.DropTables(List.of(table.name()), false, false),
            new CatalogChange.CreateReservedTable(table.withId(newTableId), false, null)),
        Map.of(TABLE_ID, 0L));
  }

  /** The delta also has statistics of the first table, like those that a replica measures. */
  private void commitRow(int tableId, TransactionChanges changes, boolean isWithheld) {
    PartitionStatistics firstTable = Fixtures.createRowStatistics(1, 1);
    TableStatistics row = firstTable.getTable(TABLE_ID);
    BatchCommit commit =
        new BatchCommit(
            ((CommandResult.BatchOpened) applyCommand(new Command.BeginBatch(-1))).stagingId(),
            null,
            store.getState().getLoadVersion(),
            List.of(new TableWrite(tableId, KeyRanges.EMPTY, false)),
            List.of(
                new PartitionDelta(
                    0,
                    firstTable.merge(new PartitionStatistics(Map.of(tableId, row))),
                    List.of(0, 1))),
            store.getState().revision(),
            Map.of(),
            changes);
    CommitCodec.encodeCommit(commit, isWithheld).forEach(this::applyCommand);
  }

  private List<Integer> listVisibleTableIds() {
    MetadataState state = store.getState();
    return state.getCatalog(state.getVisibleVersion()).tables().stream().map(Table::id).toList();
  }

  private CommandResult applyCommand(Command command) {
    CommandResult result = store.applyCommand(command);
    if (result instanceof CommandResult.Rejected rejected) {
      throw rejected.error().toException();
    }
    return result;
  }
}
