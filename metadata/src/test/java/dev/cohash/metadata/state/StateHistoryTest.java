package dev.cohash.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.codec.StorageFormat;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.state.LogHistory.CommandId;
import dev.cohash.rpc.replication.MetadataVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateHistoryTest {
  private int tableCount;

  @Test
  void divergedLogLacksAVersionWhateverItsCounters() {
    MetadataStore original = createStore();
    MetadataVersion shared = createTable(original, new CommandId(7, 1));
    MetadataVersion lost = createTable(original, new CommandId(7, 2));
    MetadataStore restored = createStore();
    createTable(restored, new CommandId(7, 1));

    for (int index = 2; index < 5; index++) {
      createTable(restored, new CommandId(8, index));
      assertThat(restored.getState().includesVersion(shared)).isTrue();
      assertThat(restored.getState().includesVersion(lost)).isFalse();
    }
    assertThat(restored.getState().history().log().includesCommand(new CommandId(7, 1))).isTrue();
    assertThat(restored.getState().history().log().includesCommand(new CommandId(7, 2))).isFalse();
    restored.applyCommand(new Command.RecordRollback(0, lost));
    assertThat(restored.getState().rollback()).isNotNull();
  }

  @Test
  void versionWithoutAnEpochMustPrecedeTheFirstEpoch() {
    MetadataVersion earlier = createTable(createStore(), null);
    MetadataStore upgraded = createStore();
    MetadataVersion initial = upgraded.getState().getVersion();

    createTable(upgraded, new CommandId(7, 1));

    assertThat(upgraded.getState().includesVersion(MetadataVersion.NONE)).isTrue();
    assertThat(upgraded.getState().includesVersion(initial)).isTrue();
    assertThat(upgraded.getState().includesVersion(earlier)).isFalse();
  }

  @Test
  void epochThatChangesNoCounterKeepsTheVersion() {
    MetadataStore store = createStore();
    MetadataVersion version = createTable(store, new CommandId(7, 1));

    assertThat(
            store.applyCommand(
                new Command.DecommissionNode(9),
                new CommandId(8, 3),
                StateLimits.LOCAL,
                StorageFormat.VERSION))
        .isInstanceOf(CommandResult.Rejected.class);

    assertThat(store.getState().getVersion()).isEqualTo(version);
    assertThat(store.getState().history().log().findLastCommand()).isEqualTo(new CommandId(8, 3));
  }

  @Test
  void snapshotKeepsTheHistory(@TempDir Path directory) throws IOException {
    MetadataStore store = createStore();
    createTable(store, new CommandId(7, 1));
    store.writeSnapshot(directory.resolve("snapshot"));

    MetadataStore loaded = new MetadataStore();
    loaded.loadSnapshot(directory.resolve("snapshot"));

    assertThat(loaded.getState().history()).isEqualTo(store.getState().history());
  }

  @Test
  void historyIsBoundedAndIncludesWhatItPruned() {
    StateHistory history = StateHistory.EMPTY;
    int epochCount = StateHistory.MAX_VERSION_COUNT + 10;
    for (long id = 1; id <= epochCount; id++) {
      history =
          history.appendCommand(
              new CommandId(id, id), createVersion(id - 1, id - 1), createVersion(id, id - 1));
    }
    MetadataVersion current = createVersion(epochCount, epochCount);

    assertThat(history.lastVersions()).hasSize(StateHistory.MAX_VERSION_COUNT);
    assertThat(history.log().epochs()).hasSize(LogHistory.MAX_EPOCH_COUNT);
    assertThat(history.includesVersion(current, createVersion(2, 2))).isTrue();
    assertThat(history.includesVersion(current, createVersion(epochCount - 1, -1))).isFalse();
    assertThat(history.log().includesCommand(new CommandId(2, 2))).isTrue();
    assertThat(history.log().includesCommand(new CommandId(-1, epochCount - 1))).isFalse();
  }

  private static MetadataVersion createVersion(long loadVersion, long epochId) {
    return new MetadataVersion(1, 1, 1, loadVersion, epochId);
  }

  private static MetadataStore createStore() {
    MetadataStore store = new MetadataStore();
    store.applyCommand(new Command.CreateCluster(1, 4, 2, 2));
    return store;
  }

  private MetadataVersion createTable(MetadataStore store, @Nullable CommandId commandId) {
    tableCount++;
    store.applyCommand(
        new Command.ChangeCatalog(tableCount, Fixtures.createRootTable("table_" + tableCount)),
        commandId,
        StateLimits.LOCAL,
        StorageFormat.VERSION);
    return store.getState().getVersion();
  }
}
