package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.storage.replica.PartitionImport;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports of an export whose store has dropped other tables than the importing cluster. */
class RestoreTest {
  private static final int LATER_TABLE_ID = TestSchema.NOTES + 1;
  private static final Set<Integer> ORDER_TABLE_IDS =
      Set.of(TestSchema.ORDERS, TestSchema.LINES, TestSchema.RETURNS);

  private final TestLoader loader = new TestLoader();
  private final ModelPartition model = new ModelPartition(3);
  @AutoClose private ReplicaStore source;
  @AutoClose private ReplicaStore target;

  @BeforeEach
  void openStores(@TempDir Path directory) {
    source = new ReplicaStore(directory.resolve("source"), new TestDisk());
    target = new ReplicaStore(directory.resolve("target"), new TestDisk());
    loader.loadBatch(source, Map.of(0, model.insertRows(50)));
    loader.loadBatch(source, Map.of(0, model.changeRows(20)));
  }

  @Test
  void ignoresATableThatWasCreatedAndDroppedAfterTheBackupsVersion() {
    source.dropTables(Set.of(LATER_TABLE_ID));

    restorePartition(_ -> false);

    assertThat(loader.getSnapshot(target, 0).isTableDropped(LATER_TABLE_ID)).isFalse();
  }

  @Test
  void restoresADroppedTableWhoseRowsAreAllStored() {
    source.dropTables(ORDER_TABLE_IDS);

    restorePartition(_ -> false);

    assertMatchesModel(loader.getSnapshot(target, 0), model);
  }

  @Test
  void refusesAnExportThatLacksRowsUntilTheirTableIsDropped() {
    source.dropTables(ORDER_TABLE_IDS);
    source.compactReplicas();

    assertThatThrownBy(() -> restorePartition(_ -> false)).hasMessageContaining("lacks rows");
    assertThat(target.getReplicaStates()).isEmpty();

    restorePartition(ORDER_TABLE_IDS::contains);
    assertThat(loader.getSnapshot(target, 0).isTableDropped(TestSchema.ORDERS)).isTrue();
  }

  @Test
  void releasesOnlyTheDroppedIdsThatWereNeverAssigned() {
    source.dropTables(Set.of(TestSchema.NOTES, LATER_TABLE_ID));

    source.releaseTableIdsAfter(TestSchema.NOTES);

    assertThat(loader.getSnapshot(source, 0).isTableDropped(TestSchema.NOTES)).isTrue();
    assertThat(loader.getSnapshot(source, 0).isTableDropped(LATER_TABLE_ID)).isFalse();
  }

  private void restorePartition(IntPredicate isTableDropped) {
    try (PartitionImport copy = target.beginImport(0)) {
      copy.appendBytes(source.exportPartition(0).orElseThrow().readBytes(0, Integer.MAX_VALUE));
      copy.finishRestore(isTableDropped);
    }
  }
}
