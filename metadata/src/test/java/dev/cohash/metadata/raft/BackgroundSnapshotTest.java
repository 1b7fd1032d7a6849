package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.error.SqlException;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.InProcessCluster;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One coordinator, whose background snapshots are written when the test says so. */
class BackgroundSnapshotTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @AutoClose
  private final Transport transport =
      new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);

  private final MetadataStore store = new MetadataStore();
  private final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>();
  private RatisStateMachine stateMachine;
  private RatisLog log;
  private long snapshotIndex;

  /** Starts a snapshot of the table "first", and then renames it to "second". */
  @BeforeEach
  void startSnapshot() throws IOException {
    var config =
        new MetadataConfig(0, List.of(transport.getLocalAddress()), directory, 4, 2, 2, TIMEOUT);
    stateMachine =
        new RatisStateMachine(
            new RaftDirectory(RatisLog.getGroupDirectory(config)), store, _ -> {});
    stateMachine.setSnapshotExecutor(writes::add);
    log = new RatisLog(config, transport, stateMachine, new HistoryGuard(store));
    log.getGuard().acceptStatuses(Map.of(), log.getMembers());
    InProcessCluster.waitUntil(this::createCluster);
    appendCommand(new Command.ChangeCatalog(1, Fixtures.createRootTable("first")));
    log.requestSnapshot();
    snapshotIndex = stateMachine.getLastAppliedTermIndex().getIndex();
    appendCommand(
        new Command.ChangeCatalog(
            2,
            new CatalogChange.RenameTable(Fixtures.TABLE_ID, RelationName.createPublic("second"))));
  }

  @AfterEach
  void stopLog() throws IOException {
    writes.forEach(Runnable::run);
    log.close();
  }

  @Test
  void entriesApplyDuringTheWriteAndAreNotInTheSnapshot() throws IOException {
    assertThat(getTableName(store)).isEqualTo("second");
    assertThat(stateMachine.getLatestSnapshot()).isNull();
    assertThat(stateMachine.isSnapshotDue()).isFalse();
    writes.remove().run();
    log.requestSnapshotIfDue();
    InProcessCluster.waitUntil(() -> stateMachine.getLatestSnapshot() != null);

    assertThat(stateMachine.getSnapshotIndex()).isLessThanOrEqualTo(snapshotIndex);
    assertThat(getTableName(loadSnapshot())).isEqualTo("first");
  }

  /** PURGE relies on both. */
  @Test
  void awaitedSnapshotHasAllEntriesAndLeavesNoEarlierFile() throws IOException {
    writes.remove().run();
    assertThat(stateMachine.getDirectory().getBackgroundFile()).exists();
    log.takeSnapshot();

    assertThat(getTableName(loadSnapshot())).isEqualTo("second");
    assertThat(stateMachine.getDirectory().getBackgroundFile().getParent()).doesNotExist();
  }

  @Test
  void failedWriteIsNotInstalledAndIsRepeated() throws IOException {
    Files.createFile(stateMachine.getDirectory().getBackgroundFile().getParent());
    writes.remove().run();
    log.requestSnapshot();
    assertThat(stateMachine.getLatestSnapshot()).isNull();
    log.requestSnapshot();
    writes.remove().run();
    log.requestSnapshot();

    assertThat(getTableName(loadSnapshot())).isEqualTo("second");
  }

  private MetadataStore loadSnapshot() throws IOException {
    MetadataStore loaded = new MetadataStore();
    loaded.loadSnapshot(stateMachine.getLatestSnapshot().getFiles().getFirst().getPath());
    return loaded;
  }

  private static String getTableName(MetadataStore source) {
    return source.getState().catalog().getTable(Fixtures.TABLE_ID).name().localName();
  }

  private boolean createCluster() {
    try {
      appendCommand(new Command.CreateCluster(7, 4, 2, 2));
      return true;
    } catch (SqlException _) {
      return false; // No leader is elected yet.
    }
  }

  private void appendCommand(Command command) {
    assertThat(log.appendEntry(RatisStateMachine.encodeEntry(command)))
        .isEqualTo(CommandResult.APPLIED);
  }
}
